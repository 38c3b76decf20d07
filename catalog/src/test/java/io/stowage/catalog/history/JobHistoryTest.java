package io.stowage.catalog.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.time.CatalogTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobHistoryTest {
  private static final int BLOCK = CompressedRecordLog.BLOCK_RECORDS;
  private static final long MINUTE = 60_000;

  private final Random random = new Random(1);

  @Test
  void aFloodOfRefusalsPushesOutOnlyRefusals() {
    JobHistory history =
        new JobHistory(
            JobHistoryImage.EMPTY,
            new JobHistory.Bounds(4 * BLOCK, 1 << 20, 1 << 20, 2 * BLOCK, 1 << 20));
    LongStream.range(0, 3 * BLOCK).forEach(id -> history.add(job(id, JobState.DONE, "a")));
    LongStream.range(3 * BLOCK, 20 * BLOCK)
        .forEach(id -> history.add(job(id, JobState.REFUSED, "a")));

    assertThat(all(history, JobState.DONE)).hasSize(3 * BLOCK);
    assertThat(all(history, JobState.REFUSED)).hasSize(2 * BLOCK);

    LongStream.range(20 * BLOCK, 23 * BLOCK)
        .forEach(id -> history.add(job(id, JobState.DONE, "a")));
    assertThat(all(history, JobState.DONE)).hasSize(4 * BLOCK);
    assertThat(history.view().find(2 * BLOCK - 1)).isEmpty();
    assertThat(history.view().find(2 * BLOCK)).isPresent();
  }

  @Test
  void longTextsAreShortenedBeforeAnyJobIsForgotten() {
    JobHistory history =
        new JobHistory(
            JobHistoryImage.EMPTY, new JobHistory.Bounds(10 * BLOCK, 1 << 20, 1 << 20, 0, 0));
    for (int id = 0; id < 10 * BLOCK; id++) {
      String text = random.longs(200).mapToObj(Long::toHexString).collect(Collectors.joining());
      history.add(job(id, JobState.DONE, text));
    }

    List<JobRecord> kept = all(history, JobState.DONE);
    assertThat(kept).hasSize(10 * BLOCK);
    assertThat(kept.getFirst().submission().text()).hasSize(JobHistory.OLDER_TEXT_CHARS);
    assertThat(kept.getLast().submission().text()).hasSizeGreaterThan(3000);
  }

  @Test
  void searchesFindWhatAListWouldAlsoAfterASnapshot() {
    List<JobRecord> jobs = new ArrayList<>();
    for (int id = 0; id < 12 * BLOCK + 7; id++) {
      jobs.add(
          job(
              id,
              List.of(JobState.DONE, JobState.FAILED, JobState.REFUSED).get(random.nextInt(3)),
              "text " + id));
    }
    List<JobRecord> byEnd = new ArrayList<>(jobs);
    Collections.shuffle(byEnd.subList(BLOCK, 6 * BLOCK), random);
    JobHistory written = new JobHistory(JobHistoryImage.EMPTY);
    byEnd.forEach(written::add);
    JobHistory history =
        new JobHistory(
            reloaded(
                JobHistoryImage.of(
                    written,
                    new IdempotencyKeyStore(JobHistoryImage.EMPTY),
                    new KeptResultStore(JobHistoryImage.EMPTY))));

    for (int round = 0; round < 200; round++) {
      JobRecord some = jobs.get(random.nextInt(jobs.size()));
      assertThat(history.view().find(some.id())).contains(some);
      assertThat(history.findByToken(some.submission().token())).contains(some);

      JobFilter filter = filterAround(some);
      boolean newest = random.nextBoolean();
      int limit = 1 + random.nextInt(40);
      assertThat(first(history.view().select(filter, limit, newest), limit, newest))
          .isEqualTo(first(jobs.stream().filter(filter::accepts), limit, newest));
    }
  }

  @Test
  void keysAreFoundAndCountedUntilTheyExpireWhateverTheirOrder() {
    IdempotencyKeyStore written = new IdempotencyKeyStore(JobHistoryImage.EMPTY);
    List<JobRecord> jobs =
        LongStream.range(0, 100 * BLOCK + 8).mapToObj(id -> job(id, JobState.DONE, "a")).toList();
    for (JobRecord job : jobs) {
      // The first ends while a clock is a year ahead.
      CatalogTime now =
          new CatalogTime(
              0, 0, job.id() == 0 ? 365 * IdempotencyKeyStore.LIFE_MS : job.id() % 2 * 10 * MINUTE);
      assertThat(written.find(keyOf(job), now)).isEmpty();
      written.add(keyOf(job), job, now);
    }
    assertThat(jobs)
        .filteredOn(job -> job.id() % 50 == 0)
        .allMatch(job -> written.find(keyOf(job), CatalogTime.exactly(0)).isPresent());
    IdempotencyKeyStore keys =
        new IdempotencyKeyStore(
            reloaded(
                JobHistoryImage.of(
                    new JobHistory(JobHistoryImage.EMPTY),
                    written,
                    new KeptResultStore(JobHistoryImage.EMPTY))));
    assertThat(keys.countOf(1)).isEqualTo(jobs.size() / 4);

    CatalogTime later = CatalogTime.exactly(IdempotencyKeyStore.LIFE_MS + 5 * MINUTE);
    keys.sweep(later);
    assertThat(keys.size()).isEqualTo(jobs.size() / 2 + 1);
    assertThat(List.of(keys.countOf(0), keys.countOf(1))).containsExactly(1, jobs.size() / 4);
    assertThat(jobs.subList(1, 3 * BLOCK))
        .allMatch(job -> keys.find(keyOf(job), later).isPresent() == (job.id() % 2 == 1));

    keys.sweep(later.plus(10 * MINUTE));
    assertThat(keys.size()).isOne();
  }

  private JobFilter filterAround(JobRecord job) {
    long minute = job.submittedAt() / MINUTE * MINUTE;
    return new JobFilter(
        random.nextBoolean()
            ? JobFilter.Range.ALL
            : new JobFilter.Range(job.id() - 300, job.id() + 300),
        random.nextBoolean()
            ? JobFilter.Range.ALL
            : new JobFilter.Range(minute, minute + 9 * MINUTE - 1),
        sometimes(job.submission().key().orElseThrow()),
        sometimes(job.submission().user()),
        sometimes(job.target().orElseThrow()),
        sometimes(job.state()));
  }

  private <T> List<T> sometimes(T value) {
    return random.nextInt(3) == 0 ? List.of(value) : List.of();
  }

  private static List<JobRecord> all(JobHistory history, JobState state) {
    return first(history.view().select(JobFilter.inStates(state), 1 << 20, false), 1 << 20, false);
  }

  private static List<JobRecord> first(Stream<JobRecord> jobs, int limit, boolean newest) {
    return jobs.sorted(Comparator.comparingLong(job -> newest ? -job.id() : job.id()))
        .limit(limit)
        .toList();
  }

  private static JobHistoryImage reloaded(JobHistoryImage image) {
    JobHistoryImage.Reader reader = new JobHistoryImage.Reader();
    image.toMessages().forEach(reader::add);
    return reader.image();
  }

  private static ByteString keyOf(JobRecord job) {
    return IdempotencyKeyStore.digest(job.submission()).orElseThrow();
  }

  private static JobRecord job(long id, JobState state, String text) {
    JobSubmission submission =
        new JobSubmission(
            "token" + id,
            new CoordinatorId("c", 1),
            Optional.of("key" + id),
            SubmissionFingerprint.NONE,
            "user" + id % 4,
            id % 4,
            text,
            List.of(),
            false,
            Map.of(),
            Optional.of("table" + id % 7),
            Optional.empty());
    return JobRecord.queued(id, submission, id * 1000)
        .endedWith(new JobOutcome(state, 0, Optional.empty(), JobMetrics.NONE));
  }
}
