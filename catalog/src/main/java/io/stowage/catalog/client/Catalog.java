package io.stowage.catalog.client;

import io.stowage.catalog.access.Need;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.model.access.Principal;
import io.stowage.model.table.Tables;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The client interface of the catalog, used as in {@code catalog.call(new Begin(...))}. Calls
 * block, and may be made from any thread.
 */
public interface Catalog {
  /**
   * Sends a request and returns its answer.
   *
   * @throws StowageException with STATEMENT_COMPLETION_UNKNOWN if a command may or may not have
   *     been applied: send the same one again, and delete nothing. With CONNECTION_FAILURE if a
   *     query went unanswered. With any other state if the request was rejected, and changed
   *     nothing.
   */
  <R> R call(Request<R> request);

  /** Asks each member of the catalog for its status. An in-memory catalog has no members. */
  default List<CatalogMember> members() {
    return List.of();
  }

  /** Returns those of the named tables that exist, all from one consistent state of the catalog. */
  default Tables tables(Collection<String> names) {
    List<Need> needs = names.stream().map(name -> new Need(name, Need.Right.NONE)).toList();
    return Tables.of(call(new Query.ReadTables(Principal.ADMIN, needs)).tables());
  }

  default Topology topology() {
    return call(new Query.ReadTopology(0)).orElseThrow();
  }

  /** Every table, read a page at a time as the stream is consumed. */
  default Stream<TableSummary> allTables() {
    return pages(
        last ->
            call(
                new Query.ListTables(
                    last.map(summary -> summary.table().name()).orElse(""), Query.MAX_PAGE)));
  }

  /** Every job in the history, read a few pages at a time as the stream is consumed. */
  default Stream<Job> allJobs() {
    return jobs(new Query.ListJobs(JobFilter.ALL, false, true, Query.MAX_PAGE));
  }

  /** The jobs of this page and of all pages after it, read as the stream is consumed. */
  default Stream<Job> jobs(Query.ListJobs first) {
    return new JobScan(this::call, first).jobs();
  }

  private static <T> Stream<T> pages(Function<Optional<T>, List<T>> after) {
    return Stream.iterate(
            after.apply(Optional.empty()),
            page -> !page.isEmpty(),
            page -> after.apply(Optional.of(page.getLast())))
        .flatMap(List::stream);
  }
}
