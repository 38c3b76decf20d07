package io.stowage.catalog.request;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.auditrecord.AuditPage;
import io.stowage.catalog.auditrecord.AuditStatus;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.catalog.reply.GarbageFileList;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryPage;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.PendingUpgrade;
import io.stowage.catalog.reply.PoolUsage;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.SoleCopySearch;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.reply.UnerasedCopy;
import io.stowage.catalog.reply.VersionDifference;
import io.stowage.catalog.reply.VersionsAsOf;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Layout;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.origin.CatalogOrigin;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** A linearizable read: it sees every command that was answered before it was sent. */
public sealed interface CatalogQuery<R> extends CatalogRead<R> {
  /** The most rows that one page of a listing has, whatever limit was asked for. */
  int MAX_PAGE = 1000;

  /**
   * Tables for planning, without their files, and with only those second layouts that can be read.
   * Rejected unless the user has all that is needed. A view that is to be read comes with all that
   * it reads, for which its owner needs the rights.
   *
   * @param names how the statement's names were resolved. If one has moved, it is rejected.
   */
  record ReadTables(UserIdentity user, List<RequiredPrivilege> needs, NameResolution names)
      implements CatalogQuery<ReadTablesReply> {
    public ReadTables(UserIdentity user, List<RequiredPrivilege> needs) {
      this(user, needs, NameResolution.PUBLIC);
    }
  }

  /**
   * A table with its files and their present holders. Nothing is pinned. A large table does not fit
   * the reply: see {@code ManifestReader}.
   */
  record ReadManifest(String table) implements CatalogQuery<Optional<TableManifest>> {}

  /** The first page of the same. */
  record ReadFirstManifestPage(String table) implements CatalogQuery<Optional<ManifestPage>> {}

  /** Empty if that version is no longer current or pinned. */
  record ReadNextManifestPage(ManifestPosition from)
      implements CatalogQuery<Optional<ManifestPage>> {}

  /**
   * A page of the files of all current and pinned versions, in the order of their ids, with their
   * holders.
   */
  record ListLiveFiles(Optional<FileId> after) implements CatalogQuery<List<DataFile>> {}

  /** As in {@code UnlistedFiles}. Empty also if there is no such table. */
  record ListSubpartitions(String table) implements CatalogQuery<Optional<List<Value>>> {}

  /** The numbers of the open transactions that have changed a table. */
  record ListChangingTransactions(String table) implements CatalogQuery<List<Long>> {}

  /** The present holders of each of these files. None for one that is not live. */
  record FindHolders(List<FileId> files) implements CatalogQuery<List<List<WorkerId>>> {}

  /**
   * Looks, from an attempt on, for a live file that one of the {@code stopping} workers holds and
   * none of the {@code running} ones. Second layouts are left out.
   */
  record FindSoleCopy(List<WorkerId> stopping, List<WorkerId> running, long firstAttempt)
      implements CatalogQuery<SoleCopySearch> {}

  /** Those of these files that belong to a second layout. */
  record FindSecondLayoutFiles(List<FileId> files) implements CatalogQuery<List<FileId>> {}

  /**
   * A page of the tables whose names come after {@code after}, in order. The first page comes after
   * "".
   */
  record ListTables(String after, int limit) implements CatalogQuery<List<TableSummary>> {}

  /**
   * The different layouts whose routing is that of this partitioned one, the oldest first, up to a
   * page.
   *
   * @param reader if present, only the tables that this user may read count
   */
  record FindLayoutsWithSameRouting(Layout layout, Optional<UserIdentity> reader)
      implements CatalogQuery<List<Layout>> {}

  /** The partitions that have files, and the last one. None if there is no such table. */
  record ListPartitions(String table) implements CatalogQuery<List<PartitionSummary>> {}

  /**
   * The second layouts of one table, or of all tables, whether or not they can be read. They are in
   * the order of their tables' names, and then of their own.
   */
  record ListSecondLayouts(Optional<String> table)
      implements CatalogQuery<List<SecondLayoutSummary>> {}

  /** The same for the next few tables that have any. */
  record ListSecondLayoutsAfter(String after) implements CatalogQuery<List<SecondLayoutSummary>> {}

  /**
   * A page of the schemas, the views and the tables with comments whose names come after {@code
   * after}, in order.
   */
  record ListSchemaObjects(String after) implements CatalogQuery<List<SchemaObject>> {}

  /**
   * Looks unqualified names up among the temporary tables, and then in those schemas of the path
   * that the user may use.
   */
  record ResolveNames(UserIdentity user, NameSearch search)
      implements CatalogQuery<NameResolution> {}

  /** The objects that a statement which names these reads, also through views. */
  record FindSources(UserIdentity user, List<String> names)
      implements CatalogQuery<List<SourceObject>> {}

  /** The same resolution, but for the names whose tables are now elsewhere on the path. */
  record FollowMovedNames(UserIdentity user, NameResolution names)
      implements CatalogQuery<NameResolution> {}

  /** The size of one replica of all tables, with the second layouts that users have added. */
  record SumTableBytes() implements CatalogQuery<Long> {}

  /** Finds a job that is unfinished or still in the history. */
  record ReadJob(long id) implements CatalogQuery<Optional<JobRecord>> {}

  /** Those of these jobs that have ended, each with its record if the history still has it. */
  record FindEndedJobs(List<Long> ids) implements CatalogQuery<Map<Long, Optional<JobRecord>>> {}

  /**
   * A page of the jobs that pass a filter, in the order of their ids. It may also have a few that
   * do not pass, and is short only if there are no more.
   */
  record ListJobs(JobFilter filter, boolean newestFirst, boolean withText, int limit)
      implements CatalogQuery<List<JobRecord>> {
    /** The same query for a page of the greatest size, and only among these ids. */
    public ListJobs fullPageOf(JobFilter.Range ids) {
      return new ListJobs(filter.withIdsIn(ids), newestFirst, withText, MAX_PAGE);
    }
  }

  /** How many unfinished jobs each live coordinator has, by its name and then by user. */
  record CountJobs() implements CatalogQuery<Map<String, Map<String, Integer>>> {}

  record ReadUser(String name) implements CatalogQuery<Optional<CatalogUser>> {}

  /**
   * The latest job that has taken a role from the user or from the owner of a view that a query has
   * read, or 0. Fails if the user has been dropped, or may not act as that role.
   */
  record ReadLastRevocation(UserIdentity user, OptionalLong query) implements CatalogQuery<Long> {}

  record ListUsers() implements CatalogQuery<List<CatalogUser>> {}

  record ListPools() implements CatalogQuery<List<PoolUsage>> {}

  record ListGrants() implements CatalogQuery<List<TableGrant>> {}

  /** The next page of them. */
  record ListGrantsAfter(Optional<TableGrant> after) implements CatalogQuery<List<TableGrant>> {}

  /** The locations that a user may use, with their credentials. */
  record ListLocations(UserIdentity user) implements CatalogQuery<List<UsableLocation>> {}

  record ReadVisibility(UserIdentity user) implements CatalogQuery<SystemTableVisibility> {}

  /** Likewise, but the answer shows her no table, and so costs the same among any number. */
  record ReadVisibilityWithoutTables(UserIdentity user)
      implements CatalogQuery<SystemTableVisibility> {}

  /**
   * Has the leader keep what the system tables now list for a user, and returns the id by which a
   * {@link SnapshotQuery} reads that.
   */
  record OpenListingSnapshot(UserIdentity user) implements CatalogQuery<Long> {}

  /**
   * Likewise for the user and session of the job with this token, but the snapshot is taken when
   * that job next begins, in the step that pins its inputs.
   */
  record OpenListingSnapshotAtBegin(String token) implements CatalogQuery<Long> {}

  /** Frees its memory. Answers whether the leader still had it. */
  record CloseListingSnapshot(long id) implements CatalogQuery<Boolean> {}

  /** Empty until the first coordinator has registered. */
  record ReadOrigin() implements CatalogQuery<Optional<CatalogOrigin>> {}

  /** Empty unless the catalog has been migrated, and the upgrade is not finalized yet. */
  record ReadPendingUpgrade() implements CatalogQuery<Optional<PendingUpgrade>> {}

  /** Whether the catalog has been migrated, and no coordinator has bound all its views again. */
  record HasUnboundViews() implements CatalogQuery<Boolean> {}

  /** The topology, or empty if it still has this version. No topology has version 0. */
  record ReadTopology(long knownVersion) implements CatalogQuery<Optional<ClusterTopology>> {}

  /**
   * The different lists of workers that hold the files which a transaction has written. None if it
   * has ended.
   */
  record ListWrittenHolders(SessionScope scope) implements CatalogQuery<List<List<WorkerId>>> {}

  /** How many live files each worker holds. A draining worker is empty when it is not listed. */
  record CountReplicasByWorker() implements CatalogQuery<Map<WorkerId, Long>> {}

  /** The size of the live files that each worker holds. */
  record SumReplicaBytesByWorker() implements CatalogQuery<Map<WorkerId, Long>> {}

  /** The replicas that the catalog has given up, and that their workers have yet to delete. */
  record CountRevokedByWorker() implements CatalogQuery<Map<WorkerId, Long>> {}

  /** The size of the replicas that repair is about to give up. */
  record SumSurplusBytesByWorker() implements CatalogQuery<Map<WorkerId, Long>> {}

  /**
   * Up to {@code limit} files to repair, of current tables and pinned snapshots alike.
   *
   * @param failedRoutes those on which copies have lately failed, so that other targets are
   *     offered.
   * @param unreadable files that no holder could read lately, and that are listed last. Likewise.
   */
  record FindRepairs(int limit, List<CopyRoute> failedRoutes, List<FileId> unreadable)
      implements CatalogQuery<ReplicaRepairList> {
    public FindRepairs(int limit, List<CopyRoute> failedRoutes) {
      this(limit, failedRoutes, List.of());
    }

    public FindRepairs(int limit) {
      this(limit, List.of());
    }
  }

  /** Up to {@code limit} tables and second layouts that are due for compaction. */
  record FindFragmentedTables(int limit) implements CatalogQuery<List<FragmentedTable>> {}

  record ReadGoals(String table) implements CatalogQuery<TableGoals> {}

  /** What must still be compacted to meet a table's goals, whether or not it can be just now. */
  record FindUnmetGoals(String table) implements CatalogQuery<List<FragmentedTable>> {}

  /**
   * The range tables that are due for more partitions, up to a page, or just the one that is named.
   */
  record FindOvergrownTables(Optional<String> table)
      implements CatalogQuery<List<OvergrownTable>> {}

  /**
   * The tables that should be regrouped, up to a page.
   *
   * @param crossings what jobs have moved between groups
   * @param uses how jobs have lately used the tables that they read most
   * @param occupied the workers whose cores or links have nothing to spare just now
   */
  record FindMisplacedTables(
      List<LayoutUsage.GroupCrossing> crossings, List<TableUse> uses, List<WorkerId> occupied)
      implements CatalogQuery<List<MisplacedTable>> {}

  /**
   * The family of a table, or for a {@code creator} that of a new table of this name.
   *
   * @param loading the bytes that a job is about to load into the table. The family includes them
   *     for as long as that job runs.
   */
  record FindGroupFamily(String table, Optional<String> creator, Optional<Long> loading)
      implements CatalogQuery<GroupFamily> {
    public FindGroupFamily(String table, Optional<String> creator) {
      this(table, creator, Optional.empty());
    }
  }

  /** Whether a table's first rows can take it to another group without failing a transaction. */
  record MayRegroupByAppend(String table) implements CatalogQuery<Boolean> {}

  /** The state of a published table, view or schema, as a job's receipt has it. */
  record ReadObjectState(String table) implements CatalogQuery<String> {}

  /**
   * Which of these files the worker may delete. While collection is suspended, only revoked
   * replicas of live files.
   *
   * @param since the {@code asOf} of its last answer
   * @param witnessed other numbers of the catalog's sequence that it has been given
   */
  record FindGarbage(WorkerId worker, long since, List<FileId> files, List<Long> witnessed)
      implements CatalogQuery<GarbageFileList> {
    public FindGarbage(WorkerId worker, long since, List<FileId> files) {
      this(worker, since, files, List.of());
    }
  }

  /**
   * Lists the attempts that are still live, so that workers can free the task outputs of all
   * others.
   */
  record ListLiveAttempts() implements CatalogQuery<LiveAttempts> {}

  /** A page of the current and kept versions that a user may read, of one name or of all. */
  record ListTableHistory(UserIdentity user, Optional<String> name, Optional<HistoryEntry> after)
      implements CatalogQuery<HistoryPage> {}

  /** The size of the tables' history, and when a part of it next expires. */
  record ReadHistoryStatus() implements CatalogQuery<HistoryStatus> {}

  /**
   * A page of one owner's evictable versions, oldest first, with what each frees on some workers.
   */
  record ListEvictableVersions(long owner, Optional<EvictableVersion> after, List<WorkerId> workers)
      implements CatalogQuery<List<EvictableVersion>> {}

  /**
   * What differs between two data versions of a table. Empty unless both are current or kept, the
   * user may read them, and at most {@link #MOST_FILES} data files differ. It pins nothing.
   */
  record CompareVersions(UserIdentity user, String table, long before, long after)
      implements CatalogQuery<Optional<VersionDifference>> {
    public static final int MOST_FILES = 20_000;
  }

  /**
   * The versions that the tables and views which have these names now had when the history had
   * reached a serial number, or have now if none is given. It checks no right.
   */
  record ReadVersionsAsOf(Optional<Long> serial, List<String> tables)
      implements CatalogQuery<VersionsAsOf> {}

  /** The files of the kept version whose entry has this serial number, in one piece. */
  record ReadKeptManifest(long serial) implements CatalogQuery<Optional<TableManifest>> {}

  /** Asks the record of nights, as one user. */
  record ReadNights(UserIdentity user, NightCall call) implements CatalogQuery<NightReply> {}

  /**
   * A page of the audit's records that the catalog holds. {@link ReadTables} checks the right to
   * it.
   *
   * @param before the first id of the last page's last record, or the greatest number
   */
  record ListAudit(long before) implements CatalogQuery<AuditPage> {}

  record ReadAuditStatus() implements CatalogQuery<AuditStatus> {}

  /** The backups that are kept, oldest first. */
  record ListBackups() implements CatalogQuery<List<BackupSummary>> {}

  /** What may still hold the rows that one of a user's tables, or any, has erased. */
  record FindUnerasedCopies(UserIdentity user, Optional<String> table)
      implements CatalogQuery<List<UnerasedCopy>> {}
}
