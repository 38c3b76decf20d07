package io.stowage.catalog.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptResultStoreTest {
  private static final List<KeptResult> RESULT = resultOf(10_000);
  private static final long ROOM = 10 * RESULT.getFirst().bytes();

  private KeptResultStore store = new KeptResultStore(JobHistoryImage.EMPTY);

  @Test
  void theUserWithTheMostLosesTheOldestAlsoAfterASnapshot() {
    add(1, 7, RESULT);
    LongStream.rangeClosed(2, 10).forEach(job -> add(job, 8, RESULT));
    var snapshot = new JobHistoryImage.Reader();
    JobHistoryImage.of(
            new JobHistory(JobHistoryImage.EMPTY),
            new IdempotencyKeyStore(JobHistoryImage.EMPTY),
            store)
        .resultMessages()
        .forEach(snapshot::add);
    store = new KeptResultStore(snapshot.image());

    add(11, 7, RESULT);
    add(12, 8, RESULT);
    assertThat(LongStream.rangeClosed(1, 12).filter(job -> !store.of(job).equals(RESULT)))
        .containsExactly(2L, 3L);
  }

  @Test
  void resultsEndWithTheirKeys() {
    add(1, 7, RESULT);
    store.sweep(CatalogTime.exactly(IdempotencyKeyStore.LIFE_MS));
    assertThat(store.of(1)).isEqualTo(RESULT);
    store.sweep(CatalogTime.exactly(IdempotencyKeyStore.LIFE_MS + 1));
    assertThat(store.image()).isEmpty();
  }

  @Test
  void aResultBeyondTheLimitOfOneKeyPushesOutNoOther() {
    add(1, 7, RESULT);
    add(2, 7, resultOf(KeptResult.MOST_BYTES_PER_KEY));
    assertThat(List.of(store.of(1), store.of(2))).containsExactly(RESULT, List.of());
  }

  private void add(long job, long user, List<KeptResult> results) {
    JobSubmission submission = JobSubmission.forgotten(new UserIdentity("u", user), "k");
    store.add(JobRecord.queued(job, submission, 0), results, ROOM, CatalogTime.exactly(0));
  }

  private static List<KeptResult> resultOf(int bytes) {
    var page = new KeptResult.Page(1, ByteString.copyFrom(new byte[bytes]));
    return List.of(
        new KeptResult(
            "text", "request", List.of(new Field("k", DataType.TEXT)), List.of(page), List.of()));
  }
}
