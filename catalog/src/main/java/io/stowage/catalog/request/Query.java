package io.stowage.catalog.request;

import io.stowage.catalog.access.Grant;
import io.stowage.catalog.access.Need;
import io.stowage.catalog.access.Sight;
import io.stowage.catalog.access.User;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.Garbage;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.Repairs;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.reply.TablesRead;
import io.stowage.model.access.Principal;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.Origin;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A linearizable read: it sees every command that was answered before it was sent. */
public sealed interface Query<R> extends Request<R> {
  /** The most rows that one page of a listing has, whatever limit was asked for. */
  int MAX_PAGE = 1000;

  /** Tables for planning, without their files. Rejected unless the user has all that is needed. */
  record ReadTables(Principal user, List<Need> needs) implements Query<TablesRead> {}

  /** A table with its files and their present holders. Nothing is pinned. */
  record ReadManifest(String table) implements Query<Optional<Manifest>> {}

  /**
   * A few of the tables whose names come after {@code after}, in order, with their files and
   * holders.
   */
  record ListManifests(String after) implements Query<List<Manifest>> {}

  /**
   * A page of the tables whose names come after {@code after}, in order. The first page comes after
   * "".
   */
  record ListTables(String after, int limit) implements Query<List<TableSummary>> {}

  /**
   * The different layouts whose routing is that of this partitioned one, the oldest first, up to a
   * page.
   */
  record FindAlike(Layout layout) implements Query<List<Layout>> {}

  /** The partitions that have files, and the last one. None if there is no such table. */
  record ListPartitions(String table) implements Query<List<PartitionSummary>> {}

  /** Finds a job that is unfinished or still in the history. */
  record ReadJob(long id) implements Query<Optional<Job>> {}

  /** Those of these jobs that have ended, each with its record if the history still has it. */
  record FindEnded(List<Long> ids) implements Query<Map<Long, Optional<Job>>> {}

  /**
   * A page of the jobs that pass a filter, in the order of their ids. It may also have a few that
   * do not pass, and is short only if there are no more.
   */
  record ListJobs(JobFilter filter, boolean newestFirst, boolean withText, int limit)
      implements Query<List<Job>> {
    /** The same query for a page of the greatest size, and only among these ids. */
    public ListJobs fullPageOf(JobFilter.Range ids) {
      return new ListJobs(filter.withIdsIn(ids), newestFirst, withText, MAX_PAGE);
    }
  }

  /** How many unfinished jobs each live coordinator has, by its name and then by user. */
  record CountJobs() implements Query<Map<String, Map<String, Integer>>> {}

  record ReadUser(String name) implements Query<Optional<User>> {}

  record ListUsers() implements Query<List<User>> {}

  record ListGrants() implements Query<List<Grant>> {}

  record ReadSight(Principal user) implements Query<Sight> {}

  /** Empty until the first coordinator has registered. */
  record ReadOrigin() implements Query<Optional<Origin>> {}

  /** The topology, or empty if it still has this version. No topology has version 0. */
  record ReadTopology(long knownVersion) implements Query<Optional<Topology>> {}

  /** How many live files each worker holds. A draining worker is empty when it is not listed. */
  record CountHoldings() implements Query<Map<WorkerId, Long>> {}

  /** Up to {@code limit} files to repair, of current tables and pinned snapshots alike. */
  record FindRepairs(int limit) implements Query<Repairs> {}

  /**
   * Which of these files the worker may delete. Nothing, while collection is suspended.
   *
   * @param since the {@code asOf} of its last answer
   */
  record FindGarbage(WorkerId worker, long since, List<FileId> files) implements Query<Garbage> {}

  /**
   * Lists the attempts that are still live, so that workers can free the task outputs of all
   * others.
   */
  record ListLiveAttempts() implements Query<LiveAttempts> {}
}
