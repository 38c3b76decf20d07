package io.stowage.catalog.client;

import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogQuery.ListJobs;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the job history in the order of job ids. Decoding jobs is the slow part, so after the first
 * page it requests several pages at once.
 *
 * <p>For example, after job 1000 one round requests ids 1001 to 2000, 2001 to 3000 and so on. None
 * of these ranges can overflow a page. The last range of a round has no upper end, so it crosses
 * any gap in the ids, and its page is short only when there are no more jobs.
 */
record JobHistoryPager(Function<ListJobs, List<JobRecord>> read, ListJobs first) {
  private static final int PAGES_PER_ROUND = 8;

  private record Round(List<JobRecord> jobs, boolean isLast) {}

  private static final Round END = new Round(List.of(), true);

  /** Reads a round only when the stream has used up the one before. */
  Stream<JobRecord> jobs() {
    List<JobRecord> page = read.apply(first);
    return Stream.iterate(
            new Round(page, page.size() < first.limit()),
            round -> !round.jobs().isEmpty(),
            round -> round.isLast() ? END : roundAfter(round.jobs().getLast().id()))
        .flatMap(round -> round.jobs().stream());
  }

  private Round roundAfter(long id) {
    List<List<JobRecord>> pages =
        IntStream.range(0, PAGES_PER_ROUND)
            .mapToObj(page -> first.fullPageOf(idsOf(page, id)))
            .gather(Gatherers.mapConcurrent(PAGES_PER_ROUND, read))
            .toList();
    return new Round(
        pages.stream().flatMap(List::stream).toList(),
        pages.getLast().size() < CatalogQuery.MAX_PAGE);
  }

  private JobFilter.Range idsOf(int page, long after) {
    long near = (long) page * CatalogQuery.MAX_PAGE + 1;
    long far = near + CatalogQuery.MAX_PAGE - 1;
    boolean open = page == PAGES_PER_ROUND - 1;
    return first.newestFirst()
        ? new JobFilter.Range(open ? Long.MIN_VALUE : after - far, after - near)
        : new JobFilter.Range(after + near, open ? Long.MAX_VALUE : after + far);
  }
}
