package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JobKeyRoomTest {
  /** Far more than a coordinator sends, so that few keys stand for many. */
  private static final int TYPE_BYTES = 40_000;

  private CatalogState state = new CatalogState();
  private long capacity = 800_000_000;
  private long now = 1;
  private int lastKey;

  private final Catalog catalog =
      new Catalog() {
        @Override
        public <R> R call(CatalogRequest<R> request) {
          return switch (request) {
            case CatalogCommand<R> command ->
                state.apply(command, CatalogTime.exactly(now), capacity);
            case CatalogRead<R> query -> state.read(query);
          };
        }
      };

  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 0);
  private final Random random = new Random(1);

  @Test
  void keysThatKeepTypesAreLimitedByTheirSize() {
    assertThat(keysUntilRefused("admin", TYPE_BYTES, 4_000) * TYPE_BYTES)
        .isBetween(70_000_000L, 100_000_000L);

    var plain =
        new JobCatalogCommand.Submit(
            driver.submission("DDL", Optional.of("plain")), Optional.empty());
    assertThat(((SubmitReply.Recorded) catalog.call(plain)).job().ended()).isFalse();
  }

  @Test
  void oneUserLeavesRoomForANightOfAnothersJobs() {
    catalog.call(
        new JobCatalogCommand.RunAccessCommand(
            driver.submission("CREATE USER", Optional.empty()),
            new AccessCommand.CreateUser("mal", Optional.empty(), false, List.of())));
    assertThat(keysUntilRefused("mal", TYPE_BYTES, 4_000)).isLessThan(4_000);

    assertThat(keysUntilRefused("admin", 750, 9_000)).isEqualTo(9_000);
  }

  @Test
  void theRoomFollowsTheHeapOutlastsARestartAndIsFreedWithTheKeys() {
    capacity = CatalogMemoryLimit.capacityOf(300 << 20);
    assertThat(keysUntilRefused("admin", TYPE_BYTES, 4_000) * TYPE_BYTES).isLessThan(capacity / 4);

    state = new CatalogState(state.image());
    assertThat(keysUntilRefused("admin", TYPE_BYTES, 1)).isZero();
    now += 2 * IdempotencyKeyStore.LIFE_MS;
    assertThat(keysUntilRefused("admin", TYPE_BYTES, 1)).isOne();
  }

  private long keysUntilRefused(String user, int typeBytes, int most) {
    int taken = 0;
    while (taken < most && failUnderKey(user, typeBytes) != JobState.REFUSED) {
      taken++;
    }
    return taken;
  }

  private JobState failUnderKey(String user, int typeBytes) {
    String key = "k" + ++lastKey;
    byte[] types = new byte[typeBytes];
    random.nextBytes(types);
    var submission =
        new JobSubmission(
            key,
            driver.coordinator,
            Optional.of(key),
            SubmissionFingerprint.of(
                "DDL",
                Optional.empty(),
                Optional.of(""),
                0,
                0,
                Map.of("DDL", Base64.getEncoder().encodeToString(types))),
            user,
            catalog.call(new CatalogQuery.ReadUser(user)).orElseThrow().since(),
            "DDL",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            Optional.empty());
    var failure = new JobCatalogCommand.RecordFailure(submission, CatalogTestDriver.FAILURE);
    return ((SubmitReply.Recorded) catalog.call(failure)).job().state();
  }
}
