package io.stowage.catalog.state;

import static com.google.common.collect.ImmutableSortedMap.toImmutableSortedMap;

import com.google.common.base.Suppliers;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.access.VisibilityFinder;
import io.stowage.catalog.audit.AuditLog;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.night.NightCallProcessor;
import io.stowage.catalog.night.NightStore;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.HistoryPage;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.PoolUsage;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.SearchPathResolver;
import io.stowage.catalog.schema.SourceObjectFinder;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.UnerasedCopyFinder;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.ManifestPager;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableSummaryBuilder;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.CatalogOrigin;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers queries. It is called under the state's lock, and returns what finishes the answer
 * without it.
 */
final class CatalogQueryProcessor {
  private static final int REPLICAS_PER_PAGE = 30_000;

  private final ListingSnapshotStore snapshots = new ListingSnapshotStore();
  private final ReadQueue repairSearch = new ReadQueue();
  private final ReadQueue compactionSearch = new ReadQueue();
  private final ReadQueue growthSearch = new ReadQueue();
  private final ReadQueue partitionListing = new ReadQueue();
  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final TableMetadataStore tables;
  private final JobRecordStore jobStore;
  private final GarbageHintLog garbageHints;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final AttemptRegistry attempts;
  private final ReplicaTracker replicas;
  private final MaintenanceSearches searches;
  private final NightStore nights;
  private final AuditLog audit;
  private final Supplier<Optional<CatalogOrigin>> origin;

  CatalogQueryProcessor(
      CatalogStores stores,
      AttemptRegistry attempts,
      ReplicaTracker replicas,
      MaintenanceSearches searches,
      Supplier<Optional<CatalogOrigin>> origin) {
    this.origin = origin;
    sequence = stores.sequence();
    nodes = stores.nodes();
    tables = stores.tables();
    jobStore = stores.jobStore();
    garbageHints = stores.garbageHints();
    accessControl = stores.accessControl();
    workspaces = stores.workspaces();
    this.attempts = attempts;
    this.replicas = replicas;
    this.searches = searches;
    nights = stores.nights().store();
    audit = stores.audit().log();
  }

  Supplier<?> prepare(CatalogQuery<?> query, SessionScope scope, BooleanSupplier left) {
    Namespace names = workspaces.namespaceOf(scope);
    // Otherwise the answer would silently lack what the transaction has written.
    names.requireOpenTransaction();
    NamespaceReader reader = new NamespaceReader(names);
    return switch (query) {
      case CatalogQuery.ReadTables read -> {
        if (new SearchPathResolver(names, read.user()).hasMoved(read.names())) {
          throw SearchPathResolver.moved();
        }
        yield tablesFor(reader.require(read.user(), read.needs()));
      }
      case CatalogQuery.ReadManifest(String name) -> manifest(names.keyOf(name));
      case CatalogQuery.ReadFirstManifestPage(String name) -> firstPage(names.keyOf(name));
      case CatalogQuery.ReadNextManifestPage(ManifestPosition from) -> nextPage(from);
      case CatalogQuery.ListSubpartitions(String name) -> {
        TableVersionSet table = tables.versionsOf(names.keyOf(name));
        yield () ->
            table.current().flatMap(it -> ManifestPager.forOneReply().subpartitions(table, it));
      }
      case CatalogQuery.ListLiveFiles(Optional<FileId> after) ->
          ready(tables.replicas().filesAfter(after, REPLICAS_PER_PAGE));
      case CatalogQuery.ListChangingTransactions(String table) ->
          ready(workspaces.draftersOf(table));
      case CatalogQuery.FindHolders(List<FileId> files) ->
          ready(
              files.stream()
                  .map(file -> tables.replicas().holders(file).orElse(List.of()))
                  .toList());
      case CatalogQuery.FindSoleCopy(var stopping, var running, long firstAttempt) ->
          ready(tables.replicas().findSoleCopy(stopping, running, firstAttempt));
      case CatalogQuery.FindSecondLayoutFiles(List<FileId> files) ->
          ready(files.stream().filter(tables.replicas()::isInSecondLayout).toList());

      case CatalogQuery.ListTables(String after, int limit) ->
          TableSummaryBuilder.page(
              names.tablesAfter(after).limit(pageSize(limit)).map(name -> ownedTable(names, name)),
              nodes.topology());
      case CatalogQuery.ListPartitions(String name) ->
          inTurn(partitionListing, left, Suppliers.ofInstance(partitions(names.keyOf(name))));
      case CatalogQuery.ListSecondLayouts(Optional<String> table) ->
          secondLayouts(
              table
                  .map(name -> List.of(tables.versionsOf(names.keyOf(name))))
                  .orElseGet(tables::withSecondLayouts));
      case CatalogQuery.ListSecondLayoutsAfter(String after) ->
          secondLayouts(TableSummaryBuilder.pageAfter(tables.withSecondLayouts(), after));
      case CatalogQuery.ListSchemaObjects(String after) ->
          ready(NamespaceReader.pageOf(reader.definitionsAfter(after)));
      case CatalogQuery.ResolveNames(UserIdentity user, NameSearch search) ->
          ready(new SearchPathResolver(names, user).resolve(search));
      case CatalogQuery.FindSources(UserIdentity user, List<String> named) ->
          ready(SourceObjectFinder.find(names, user, named));
      case CatalogQuery.FollowMovedNames(UserIdentity user, NameResolution old) ->
          ready(new SearchPathResolver(names, user).follow(old));
      case CatalogQuery.SumTableBytes() ->
          ready(tables.versionSets().keySet().stream().mapToLong(tables::bytes).sum());
      case CatalogQuery.FindLayoutsWithSameRouting(Layout layout, Optional<UserIdentity> user) ->
          alike(layout, user.orElse(UserIdentity.ADMIN));
      case CatalogQuery.ListTableHistory list -> ready(listHistory(tables.historyPages(), list));
      case CatalogQuery.ReadHistoryStatus() ->
          ready(names.objects().history().retention().status(workspaces.memory().capacity()));
      case CatalogQuery.ListEvictableVersions page ->
          ready(
              names.objects().history().retention().listEvictable(page, replicas::collectsFilesOf));
      case CatalogQuery.ReadVersionsAsOf asOf ->
          ready(new PastTableReader(names.objects(), UserIdentity.ADMIN).versionsAsOf(asOf));
      case CatalogQuery.CompareVersions compare ->
          ready(new PastTableReader(names.objects(), compare.user()).compare(compare));
      case CatalogQuery.ReadKeptManifest(long serial) ->
          ready(tables.keptVersions().manifest(serial));
      case CatalogQuery.ListBackups() ->
          ready(replicas.backups().stream().map(BackupPins.PinnedBackup::summary).toList());
      case CatalogQuery.FindUnerasedCopies(UserIdentity user, Optional<String> table) ->
          ready(
              new UnerasedCopyFinder(names.objects(), user, replicas.keptFiles())
                  .find(table, nodes.topology(), nodes.emptied()));
      case CatalogQuery.ReadObjectState(String name) ->
          ready(new ReceiptWriter(names).stateOf(name));
      case CatalogQuery.ReadNights read ->
          new NightCallProcessor(nights, workspaces, read.user()).prepare(read.call());
      case CatalogQuery.ListAudit(long before) -> {
        AuditLog.Image log = audit.image();
        yield () -> log.pageBefore(before);
      }
      case CatalogQuery.ReadAuditStatus() -> audit.image()::status;
      case CatalogQuery.ReadJob(long id) -> jobStore.show(id);
      case CatalogQuery.FindEndedJobs(List<Long> ids) -> jobStore.endedAmong(ids);
      case CatalogQuery.ListJobs page -> jobStore.page(page);
      case CatalogQuery.ReadTopology(long known) ->
          ready(known == nodes.version() ? Optional.empty() : Optional.of(nodes.topology()));
      case CatalogQuery.CountJobs() -> ready(countUnfinishedJobs());
      case CatalogQuery.ReadLastRevocation(UserIdentity user, OptionalLong job) ->
          ready(accessControl.roles().lastRevocationOf(user, jobStore.viewOwnersOf(job)));
      case CatalogQuery.ReadUser(String name) -> ready(accessControl.find(name));
      case CatalogQuery.ListLocations(UserIdentity user) -> ready(accessControl.locationsOf(user));
      case CatalogQuery.ListPools() -> ready(usageOfPools());
      case CatalogQuery.ListUsers() -> ready(accessControl.users());
      case CatalogQuery.ListGrants() -> ready(reader.grants());
      case CatalogQuery.ListGrantsAfter(Optional<TableGrant> after) ->
          ready(NamespaceReader.pageOf(reader.grants(), after));
      case CatalogQuery.ReadVisibility(UserIdentity user) -> ready(reader.visibilityFor(user));
      case CatalogQuery.ReadVisibilityWithoutTables(UserIdentity user) ->
          ready(new VisibilityFinder(accessControl).withoutTables(user));
      case CatalogQuery.OpenListingSnapshot(UserIdentity user) ->
          ready(snapshots.add(snapshot(names, user)));
      case CatalogQuery.OpenListingSnapshotAtBegin(String token) ->
          ready(snapshots.awaitBegin(token));
      case CatalogQuery.CloseListingSnapshot(long id) -> ready(snapshots.remove(id));
      case CatalogQuery.HasUnboundViews() -> ready(nodes.hasUnboundViews());
      case CatalogQuery.ReadPendingUpgrade() -> ready(replicas.pendingUpgrade());
      case CatalogQuery.ReadOrigin() -> ready(origin.get());
      case CatalogQuery.ListWrittenHolders(SessionScope writer) ->
          ready(new TransactionCommitter(workspaces.namespaceOf(writer)).writtenHolders());
      case CatalogQuery.CountReplicasByWorker() -> ready(tables.replicas().replicaCounts());
      case CatalogQuery.SumReplicaBytesByWorker() -> ready(tables.replicas().replicaBytes());
      case CatalogQuery.FindFragmentedTables(int limit) ->
          inTurn(compactionSearch, left, () -> searches.fragmentedTables(pageSize(limit)));
      case CatalogQuery.ReadGoals(String name) ->
          ready(tables.versionsOf(names.keyOf(name)).goals());
      case CatalogQuery.FindUnmetGoals(String name) -> searches.unmetGoals(names.keyOf(name));
      case CatalogQuery.FindOvergrownTables(Optional<String> only) ->
          inTurn(growthSearch, left, () -> searches.overgrownTables(only));
      case CatalogQuery.FindGroupFamily find -> searches.groupFamily(find, attempts);
      case CatalogQuery.MayRegroupByAppend(String name) -> ready(names.mayRegroupByAppend(name));
      case CatalogQuery.FindMisplacedTables find -> searches.misplacedTables(find);
      case CatalogQuery.CountRevokedByWorker() -> ready(replicas.revokedCounts());
      case CatalogQuery.SumSurplusBytesByWorker() ->
          inTurn(repairSearch, left, searches::surplusBytes);
      case CatalogQuery.FindRepairs find ->
          inTurn(repairSearch, left, () -> searches.repairs(find));
      case CatalogQuery.FindGarbage(WorkerId worker, long since, List<FileId> files, _) ->
          replicas.garbage(worker, files, garbageHints.since(since, worker));
      case CatalogQuery.ListLiveAttempts() ->
          ready(new LiveAttempts(sequence.last(), new TreeSet<>(attempts.liveAttempts().keySet())));
    };
  }

  private Supplier<ReadTablesReply> tablesFor(NamespaceReader.RequiredObjects required) {
    List<TableVersionSet> found = required.tableKeys().stream().map(tables::versionsOf).toList();
    ClusterTopology topology = nodes.topology();
    return () ->
        new ReadTablesReply(
            Stream.concat(
                    found.stream().flatMap(table -> table.forPlanning(topology).stream()),
                    required.pastTables().stream())
                .toList(),
            topology.version(),
            required.views(),
            required.closed(),
            required.claimants(),
            required.expected(),
            required.hiddenBounds(),
            required.materialized(),
            required.viewOwners());
  }

  void noteBegun(JobSubmission job) {
    snapshots.noteBegun(
        job.token(),
        () ->
            snapshot(
                workspaces.namespaceOf(job.scope().orElse(SessionScope.NONE)), job.principal()));
  }

  private ListingSnapshot snapshot(Namespace names, UserIdentity user) {
    NamespaceReader reader = new NamespaceReader(names);
    Comparator<String> byName = Comparator.naturalOrder();
    return new ListingSnapshot(
        reader.visibilityFor(user),
        names
            .tablesAfter("")
            .collect(toImmutableSortedMap(byName, name -> name, name -> ownedTable(names, name))),
        List.copyOf(tables.withSecondLayouts()),
        reader
            .definitionsAfter("")
            .collect(toImmutableSortedMap(byName, each -> each.object().name(), each -> each)),
        accessControl.users(),
        reader.grants(),
        accessControl.locationsOf(user),
        tables.historyPages().copy(),
        nodes.topology());
  }

  private TableSummaryBuilder.OwnedTable ownedTable(Namespace names, String name) {
    return new TableSummaryBuilder.OwnedTable(
        names.idOf(name), names.latestVersionsOf(name), accessControl.ownerOf(names.keyOf(name)));
  }

  static int pageSize(int limit) {
    return Math.clamp(limit, 0, CatalogQuery.MAX_PAGE);
  }

  private Supplier<List<SecondLayoutSummary>> secondLayouts(List<TableVersionSet> found) {
    ClusterTopology topology = nodes.topology();
    return () -> TableSummaryBuilder.secondLayouts(found, topology);
  }

  private Supplier<Optional<TableManifest>> manifest(String name) {
    TableVersionSet versionSet = tables.versionsOf(name);
    return () -> versionSet.current().map(versionSet::manifest);
  }

  private Supplier<Optional<ManifestPage>> firstPage(String key) {
    TableVersionSet versionSet = tables.versionsOf(key);
    ManifestPager pager = ManifestPager.forOneReply();
    return () ->
        versionSet.current().map(version -> pager.first(key, versionSet, version, _ -> true));
  }

  private Supplier<Optional<ManifestPage>> nextPage(ManifestPosition from) {
    TableVersionSet versionSet = tables.versionsOf(from.key());
    ManifestPager pager = ManifestPager.forOneReply();
    return () -> pager.next(versionSet, from);
  }

  private Supplier<List<PartitionSummary>> partitions(String key) {
    TableVersionSet versionSet = tables.versionsOf(key);
    ClusterTopology topology = nodes.topology();
    return () -> TableSummaryBuilder.partitions(versionSet, topology);
  }

  /** Unlike a snapshot's other answers it needs the lock, since it checks the present rights. */
  HistoryPage listHistory(long snapshot, CatalogQuery.ListTableHistory list) {
    return listHistory(snapshots.get(snapshot).history(), list);
  }

  private HistoryPage listHistory(PagedSortedMap history, CatalogQuery.ListTableHistory list) {
    return new PastTableReader(workspaces.namespaceOf(SessionScope.NONE).objects(), list.user())
        .list(history, list.name(), list.after());
  }

  Supplier<?> prepareFromSnapshot(SnapshotQuery<?> request, BooleanSupplier left) {
    ListingSnapshot snapshot = snapshots.get(request.snapshot());
    Supplier<?> answer = () -> snapshot.answer(request.query());
    return request.query() instanceof CatalogQuery.ListPartitions
        ? inTurn(partitionListing, left, () -> answer)
        : answer;
  }

  private Supplier<List<Layout>> alike(Layout layout, UserIdentity reader) {
    List<Table> alike =
        tables.versionSets().keySet().stream()
            .filter(name -> accessControl.mayRead(reader, name))
            .filter(name -> !accessControl.bounds().hidesBoundsFrom(reader.currentName(), name))
            .flatMap(name -> tables.table(name).stream())
            .filter(
                table ->
                    table.layout().partitioning() instanceof TablePartitioning.Partitioned other
                        && layout.partitioning() instanceof TablePartitioning.Partitioned own
                        && own.scheme().routing().equals(other.scheme().routing()))
            .toList();
    return () ->
        MetadataSize.firstPage(
            alike.stream()
                .sorted(Comparator.comparingLong(Table::layoutVersion))
                .map(Table::layout)
                .distinct()
                .limit(CatalogQuery.MAX_PAGE),
            MetadataSize::of);
  }

  /**
   * Runs one search through all files at a time, each on the state as it is when its turn comes. A
   * search that outlasts its deadline is sent again. The repeats then find its results cached,
   * where side by side they would fill the heap.
   */
  private static Supplier<?> inTurn(
      ReadQueue queue, BooleanSupplier left, Supplier<Supplier<?>> search) {
    return () -> queue.inTurn(left, () -> search.get().get());
  }

  private static Supplier<Object> ready(Object reply) {
    return () -> reply;
  }

  private Map<String, Map<String, Integer>> countUnfinishedJobs() {
    Map<String, Map<String, Integer>> counts = new TreeMap<>();
    for (JobRecord job : jobStore.unfinished()) {
      if (nodes.isAlive(job.owner())) {
        counts
            .computeIfAbsent(job.owner().name(), _ -> new TreeMap<>())
            .merge(job.submission().user(), 1, Integer::sum);
      }
    }
    return counts;
  }

  private List<PoolUsage> usageOfPools() {
    Map<String, List<JobRecord>> byPool =
        jobStore.unfinished().stream()
            .filter(
                job ->
                    job.submission().isListed()
                        && !job.submission().principal().equals(UserIdentity.SYSTEM))
            .collect(
                Collectors.groupingBy(
                    job -> accessControl.pools().orDefault(job.submission().pool())));
    return accessControl.pools().all().stream()
        .map(each -> PoolUsage.of(each, byPool.getOrDefault(each.pool().name(), List.of())))
        .toList();
  }
}
