package io.stowage.catalog.client;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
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
  /** How many tables {@link #eachTable} first asks for in one call. */
  int TABLES_AT_ONCE = 200;

  /**
   * Sends a request and returns its answer.
   *
   * @throws StowageException with STATEMENT_COMPLETION_UNKNOWN if a command may or may not have
   *     been applied: send the same one again, and delete nothing. With CONNECTION_FAILURE if a
   *     query went unanswered. With any other state if the request was rejected, and changed
   *     nothing.
   */
  <R> R call(CatalogRequest<R> request);

  /** Asks each member of the catalog for its status. An in-memory catalog has no members. */
  default List<CatalogMember> members() {
    return List.of();
  }

  /** This catalog as one session sees it. */
  default Catalog within(SessionScope scope) {
    return scope.equals(SessionScope.NONE) ? this : new SessionCatalog(this, scope);
  }

  /**
   * Returns those of the named tables that exist, all from one consistent state of the catalog. The
   * audit's stored part is left out, since it takes no layouts or mirrors.
   */
  default TableLookup tables(Collection<String> names) {
    List<RequiredPrivilege> needs =
        names.stream()
            .filter(name -> !name.equals(Privilege.AUDIT))
            .map(name -> new RequiredPrivilege(name, RequiredPrivilege.Right.NONE))
            .toList();
    return TableLookup.of(call(new CatalogQuery.ReadTables(UserIdentity.ADMIN, needs)).tables());
  }

  /**
   * Those of any number of tables that exist, read a few at a time as the stream is consumed. So
   * they may come from different states of the catalog.
   */
  default Stream<Table> eachTable(List<String> names) {
    return Lists.partition(names, TABLES_AT_ONCE).stream().flatMap(this::tablesThatFit);
  }

  private Stream<Table> tablesThatFit(List<String> names) {
    try {
      TableLookup found = tables(names);
      return names.stream().flatMap(name -> found.find(name).stream());
    } catch (StowageException e) {
      if (e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED || names.size() == 1) {
        throw e;
      }
      return Lists.partition(names, Math.ceilDiv(names.size(), 2)).stream()
          .flatMap(this::tablesThatFit);
    }
  }

  /** Gives up the damaged replicas that these reports name, if there are any. */
  default void dropDamaged(List<ReplicaReport> reports) {
    if (!reports.isEmpty()) {
      call(new ReplicaCatalogCommand.DropDamagedReplicas(reports));
    }
  }

  default ClusterTopology topology() {
    return call(new CatalogQuery.ReadTopology(0)).orElseThrow();
  }

  /** Every table, read a page at a time as the stream is consumed. */
  default Stream<TableSummary> allTables() {
    return pages(
        last ->
            call(
                new CatalogQuery.ListTables(
                    last.map(summary -> summary.table().name()).orElse(""),
                    CatalogQuery.MAX_PAGE)));
  }

  /** The second layouts of every table, likewise. */
  default Stream<SecondLayoutSummary> allSecondLayouts() {
    return pages(
        last ->
            call(
                new CatalogQuery.ListSecondLayoutsAfter(
                    last.map(SecondLayoutSummary::table).orElse(""))));
  }

  /** Every grant, likewise. Those on one object share its name, which may be long. */
  default Stream<TableGrant> allGrants() {
    Stream<TableGrant> grants = pages(last -> call(new CatalogQuery.ListGrantsAfter(last)));
    Interner<String> names = Interners.newStrongInterner();
    return grants.map(grant -> grant.on(names.intern(grant.table())));
  }

  /** Every job in the history, read a few pages at a time as the stream is consumed. */
  default Stream<JobRecord> allJobs() {
    return jobs(new CatalogQuery.ListJobs(JobFilter.ALL, false, true, CatalogQuery.MAX_PAGE));
  }

  /** The jobs of this page and of all pages after it, read as the stream is consumed. */
  default Stream<JobRecord> jobs(CatalogQuery.ListJobs first) {
    return new JobHistoryPager(this::call, first).jobs();
  }

  private static <T> Stream<T> pages(Function<Optional<T>, List<T>> after) {
    return Stream.iterate(
            after.apply(Optional.empty()),
            page -> !page.isEmpty(),
            page -> after.apply(Optional.of(page.getLast())))
        .flatMap(List::stream);
  }
}
