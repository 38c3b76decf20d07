package io.stowage.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogQuery.ListJobs;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobHistoryPagerTest {
  private static final long FAR = 1L << 40;
  private static final JobSubmission SUBMISSION =
      new JobSubmission(
          "token",
          new CoordinatorId("c", 1),
          Optional.empty(),
          SubmissionFingerprint.NONE,
          "admin",
          0,
          "SELECT 1",
          List.of(),
          false,
          Map.of(),
          Optional.empty(),
          Optional.empty());

  private final AtomicInteger calls = new AtomicInteger();

  @Test
  void everyJobComesOnceAndInOrderWhateverTheGapsInTheIds() {
    for (LongStream history :
        List.of(
            LongStream.empty(),
            LongStream.rangeClosed(1, 1000),
            LongStream.rangeClosed(1, 9000),
            LongStream.rangeClosed(1, 20_001),
            LongStream.rangeClosed(1, 3000).map(id -> id * 977),
            LongStream.concat(LongStream.range(1, 1500), LongStream.range(FAR, FAR + 1500)))) {
      List<Long> ids = history.boxed().toList();
      calls.set(0);
      assertThat(scan(ids, false, CatalogQuery.MAX_PAGE).toList()).isEqualTo(ids);
      assertThat(scan(ids, true, 16).toList()).isEqualTo(ids.reversed());
      assertThat(calls.get()).isLessThan(70);
    }
  }

  @Test
  void aReaderThatStopsWithinTheFirstPageCostsOneCall() {
    List<Long> ids = LongStream.rangeClosed(1, 5000).boxed().toList();
    assertThat(scan(ids, true, 100).anyMatch(id -> id == 4901)).isTrue();
    assertThat(calls).hasValue(1);
  }

  @Test
  void aPageThatFailsEndsTheScanWithItsError() {
    StowageException failure = new StowageException(SqlState.CONNECTION_FAILURE, "no answer");
    JobHistoryPager scan =
        new JobHistoryPager(
            query -> {
              if (query.limit() > 1) {
                throw failure;
              }
              return List.of(job(1));
            },
            new ListJobs(JobFilter.ALL, false, false, 1));
    assertThatThrownBy(() -> scan.jobs().toList()).isSameAs(failure);
  }

  private Stream<Long> scan(List<Long> ids, boolean newestFirst, int firstPage) {
    return new JobHistoryPager(
            query -> {
              calls.incrementAndGet();
              JobFilter.Range range = query.filter().ids();
              return (query.newestFirst() ? ids.reversed() : ids)
                  .stream()
                      .filter(id -> id >= range.min() && id <= range.max())
                      .limit(query.limit())
                      .map(JobHistoryPagerTest::job)
                      .toList();
            },
            new ListJobs(JobFilter.ALL, newestFirst, false, firstPage))
        .jobs()
        .map(JobRecord::id);
  }

  private static JobRecord job(long id) {
    return JobRecord.queued(id, SUBMISSION, 0);
  }
}
