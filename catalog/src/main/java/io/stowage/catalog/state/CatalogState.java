package io.stowage.catalog.state;

import static com.google.common.collect.ImmutableSortedMap.toImmutableSortedMap;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.replay.RollingUpgrades;
import io.stowage.catalog.replay.TrackingByName;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.ObjectDefinitionStore;
import io.stowage.catalog.schema.SearchPathResolver;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.FragmentedTableFinder;
import io.stowage.catalog.table.GroupFamilyFinder;
import io.stowage.catalog.table.ManifestPager;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.MisplacedTableFinder;
import io.stowage.catalog.table.OvergrownTableFinder;
import io.stowage.catalog.table.RepairObstacles;
import io.stowage.catalog.table.ReplicaSurvey;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableSummaryBuilder;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.table.UnmetGoalFinder;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.version.SoftwareRelease;
import java.lang.ref.SoftReference;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as a deterministic state machine. It reads no clock and does no I/O.
 *
 * <p>Commands take turns under one lock. A query holds it only to pick out immutable values, and
 * does any long work on them afterwards.
 */
public final class CatalogState {
  private static final int MAX_REPAIRS = 10_000;

  private static final int REPLICAS_PER_PAGE = 30_000;

  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final ObjectDirectory directory;
  private final CatalogObjects objects;
  private final TableMetadataStore tables;
  private final AccessControl accessControl;
  private final ObjectDefinitionStore definitions;
  private final WorkspaceRegistry workspaces;
  private final JobRecordStore jobStore;
  private final StagedFileStore stagedFiles;
  private final JobCommandProcessor jobs;
  private final OvergrownTableFinder overgrownTables = new OvergrownTableFinder();
  private final ReplicaTracker replicas;
  private final GarbageHintLog garbageHints;
  private final CommandProposer proposer;

  /** The backups that this member is serving. It is no part of the replicated state. */
  private final Map<Long, Optional<CatalogImage>> awaitedImages = new ConcurrentHashMap<>();

  private final ListingSnapshotStore snapshots = new ListingSnapshotStore();
  private final Lock repairSearch = new ReentrantLock();
  private final Lock compactionSearch = new ReentrantLock();
  private final Lock growthSearch = new ReentrantLock();
  private final Lock partitionListing = new ReentrantLock();
  private volatile CatalogOriginState originState;

  /** A member that has stopped leading would otherwise keep the tables of that time for ever. */
  private SoftReference<@Nullable ReplicaSurvey> replicaSurvey = new SoftReference<>(null);

  private @Nullable FragmentedTableFinder fragmentedTableFinder;

  public CatalogState() {
    this(CatalogImage.EMPTY);
  }

  public CatalogState(CatalogImage image) {
    sequence = new CatalogSequence(image.head.counter(), image.head.epoch(), image.head.gaps());

    originState = image.head.originState();
    nodes = new NodeRegistry(image.head.nodes(), sequence);
    garbageHints = new GarbageHintLog(image.head.garbageHints(), sequence);
    directory = image.directory();
    tables =
        new TableMetadataStore(
            image.lineages, directory::nameOf, garbageHints::add, nodes::clusterVersion);
    definitions = new ObjectDefinitionStore(image.schemas.definitions());
    accessControl =
        new AccessControl(
            image.head.users(),
            image.head.owners(),
            image.head.grants(),
            image.head.expectedNames(),
            directory,
            key -> tables.table(key).isPresent() || definitions.has(key));
    accessControl.pools().restore(image.head.pools());
    objects =
        new CatalogObjects(
            directory,
            tables,
            definitions,
            accessControl,
            sequence::next,
            nodes::clusterVersion,
            new TrackingByName());
    var privateWrites = new PrivateWriteLog(image.head.privateWrites());
    workspaces =
        new WorkspaceRegistry(
            image.schemas.workspaces(), objects, nodes::isAlive, privateWrites::noteClosed);
    accessControl.locations().restore(image.head.locations());
    jobStore =
        new JobRecordStore(image.head.lastJob(), image.unfinished, image.history, privateWrites);
    stagedFiles = new StagedFileStore(image.stagedFiles);
    jobs =
        new JobCommandProcessor(
            sequence,
            nodes,
            directory,
            tables,
            jobStore,
            garbageHints,
            accessControl,
            workspaces,
            stagedFiles);
    replicas =
        new ReplicaTracker(image.head.replicas(), sequence, nodes, tables, jobs.liveAttempts());
    proposer = new CommandProposer(this, nodes, tables);
  }

  public synchronized CatalogImage image() {
    var head =
        new CatalogImage.ImageHeader(
            originState,
            sequence.last(),
            sequence.epoch(),
            sequence.gaps(),
            jobStore.lastId(),
            jobStore.privateWrites().image(),
            nodes.image(),
            replicas.image(),
            garbageHints.image(),
            accessControl.users(),
            accessControl.locations().all(),
            accessControl.owners(),
            accessControl.grants(),
            accessControl.expectedNames(),
            accessControl.pools().all());
    return new CatalogImage(
        head,
        List.copyOf(jobStore.unfinished()),
        stagedFiles.image(),
        jobStore.historyImage(),
        allVersionSets(),
        new CatalogImage.SchemaImage(
            directory.image(), List.copyOf(definitions.all().values()), workspaces.image()));
  }

  /**
   * Returns an image for a backup, of exactly the state whose files were pinned for it. Empty if
   * this member did not get to apply the command.
   *
   * @param log commits a command, and returns once this member has applied it or has given up
   */
  public Optional<CatalogImage> backUp(long backup, Consumer<CatalogCommand<?>> log) {
    // A catalog that has stopped itself takes no command, but can be kept by way of a backup.
    if (clusterVersion().isEmpty() || !isTrusted()) {
      return Optional.of(image());
    }
    awaitedImages.put(backup, Optional.empty());
    try {
      log.accept(new ReplicaCatalogCommand.PinBackup(backup));
      return awaitedImages.getOrDefault(backup, Optional.empty());
    } finally {
      awaitedImages.remove(backup);
    }
  }

  private Object applyToJobs(JobCatalogCommand<?> command, CatalogTime now) {
    long before = sequence.last();
    Object reply = jobs.apply(command, now);
    // A Begin that is sent again opens no attempt, and its inputs were pinned at an earlier moment.
    if (!jobs.liveAttempts().tailMap(before + 1).isEmpty()) {
      if (command instanceof JobCatalogCommand.Submit submit) {
        noteBegun(submit.submission());
      } else if (command instanceof JobCatalogCommand.Begin begin) {
        noteBegun(jobStore.get(begin.job()).submission());
      }
    }
    return reply;
  }

  private void noteBegun(JobSubmission job) {
    snapshots.noteBegun(
        job.token(),
        () ->
            snapshot(
                workspaces.namespaceOf(job.scope().orElse(SessionScope.NONE)), job.principal()));
  }

  private int applyToReplicas(ReplicaCatalogCommand command) {
    int affected = replicas.apply(command);
    if (command instanceof ReplicaCatalogCommand.PinBackup(long backup) && affected > 0) {
      awaitedImages.computeIfPresent(backup, (_, _) -> Optional.of(image()));
    }
    return affected;
  }

  /** The published tables and the private ones, by key. */
  private Map<String, TableVersionSet> allVersionSets() {
    Map<String, TableVersionSet> all = new TreeMap<>(tables.versionSets());
    all.putAll(tables.privateVersionSets());
    return all;
  }

  /**
   * Has a client's command logged, along with those that the leader adds to it. Empty if the log
   * has not taken it.
   */
  public <R> Optional<R> propose(CatalogCommand<R> command, CommandLog log) {
    return proposer.propose(command, log);
  }

  /** Applies a command without a limit on memory. */
  public <R> R apply(CatalogCommand<R> command, CatalogTime now) {
    return apply(command, now, CatalogMemoryLimit.NONE);
  }

  /**
   * Applies a command, or rejects it with a {@link StowageException}.
   *
   * @param now the time at which it was accepted, which may be before that of the last command
   * @param capacity how much memory the objects may take, as in {@link CatalogMemoryLimit}
   */
  @SuppressWarnings("unchecked") // Each case answers with the type that its command declares.
  public synchronized <R> R apply(CatalogCommand<R> command, CatalogTime now, long capacity) {
    workspaces.memory().setCapacity(capacity);
    originState.requireTrusted();
    boolean founds =
        nodes.clusterVersion() == NodeRegistry.UNFOUNDED
            && (command instanceof MembershipCatalogCommand.RegisterWorker
                || command instanceof MembershipCatalogCommand.RegisterCoordinator);
    Object reply =
        switch ((CatalogCommand<?>) command) {
          case JobCatalogCommand<?> job -> applyToJobs(job, now);
          case MembershipCatalogCommand<?> node -> applyToNodes(node, now.millis());
          case ReplicaCatalogCommand copy -> applyToReplicas(copy);
          case WorkspaceCommand workspace -> workspaces.apply(workspace);
        };
    if (founds && nodes.clusterVersion() >= SoftwareRelease.USER_SCHEMAS_VERSION) {
      accessControl.closeToPublic();
    }
    jobs.recordHeldFailures(now);
    return (R) reply;
  }

  @SuppressWarnings("unchecked") // Each case answers with the type that its query declares.
  public <R> R read(CatalogRead<R> request) {
    originState.requireTrusted();
    Supplier<?> answer =
        switch (request) {
          case CatalogQuery<R> query -> prepare(query, SessionScope.NONE);
          case SessionQuery<R> scoped -> prepare(scoped.query(), scoped.scope());
          case SnapshotQuery<R> earlier -> prepareFromSnapshot(earlier);
        };
    return (R) answer.get();
  }

  /** The heap that tables, views and grants take. */
  public synchronized long usedBytes() {
    return workspaces.memory().usedBytes();
  }

  /** Empty until a node has registered. It never falls, and reading it takes no lock. */
  public OptionalInt clusterVersion() {
    int version = nodes.clusterVersion();
    return version == NodeRegistry.UNFOUNDED ? OptionalInt.empty() : OptionalInt.of(version);
  }

  /**
   * Whether this catalog has that origin. Once true it stays true, so a follower can answer it too.
   */
  public boolean hasOrigin(CatalogOrigin origin) {
    return originState.origin().equals(Optional.of(origin));
  }

  /** Tells the state in which Raft epoch the next command was logged. */
  public synchronized void beginCommand(long epoch, CatalogTime now) {
    if (recordsRollbacks()) {
      sequence.beginCommand(epoch, now);
    }
  }

  /** Throws if this catalog has stopped itself, which no command can undo. */
  public void requireTrusted() {
    originState.requireTrusted();
  }

  /** Whether it is at this release's version, and keeps nothing for going back. */
  public synchronized boolean isUpgradeFinalized() {
    return nodes.clusterVersion() == SoftwareRelease.CURRENT.newestVersion()
        && !replicas.keepsFilesForUpgrade();
  }

  public boolean isTrusted() {
    return originState.isTrusted();
  }

  private boolean recordsRollbacks() {
    return clusterVersion().orElse(0) >= SoftwareRelease.ROLLBACK_DETECTION_VERSION;
  }

  /** The last number of the sequence. Reading it takes no lock. */
  public long lastNumber() {
    return sequence.last();
  }

  /**
   * A number that the sender of this request was given, but not by this state. That proves that the
   * catalog has gone back in time, unless this state is only behind the leader's.
   *
   * @param witnessed the highest {@link #lastNumber} that the sender has been told
   */
  public OptionalLong forgottenNumber(CatalogRequest<?> request, long witnessed) {
    // Anybody can name a file, so one from the future is only left alone.
    LongStream skipped =
        request.storedFiles().stream().mapToLong(FileId::attempt).filter(sequence::hasSkipped);
    long ofWorker = request instanceof CatalogQuery.FindGarbage query ? query.since() : 0;
    return LongStream.concat(
            skipped, LongStream.of(witnessed, ofWorker).filter(seen -> !sequence.hasIssued(seen)))
        .max();
  }

  private Object applyToNodes(MembershipCatalogCommand<?> command, long now) {
    return switch (command) {
      case MembershipCatalogCommand.VerifyOrigin(CatalogOrigin remembered) -> {
        originState = originState.afterSeeing(remembered);
        yield originState.require(remembered);
      }
      case MembershipCatalogCommand.VerifyNumber(long witnessed) -> {
        if (!sequence.hasIssued(witnessed)) {
          originState = originState.afterForgetting(witnessed);
        }
        originState.requireTrusted();
        yield witnessed;
      }
      case MembershipCatalogCommand.RegisterWorker register -> nodes.register(register, now);
      case MembershipCatalogCommand.ReportInventory inventory -> admit(inventory, now);
      case MembershipCatalogCommand.DeclareWorkerDead dead -> nodes.declareDead(dead, now);
      case MembershipCatalogCommand.Drain drain -> nodes.drain(drain, now);
      case MembershipCatalogCommand.Rebalance rebalance -> {
        long version = nodes.rebalance(rebalance, now);
        replicas.emptyLostLayouts();
        yield version;
      }
      case MembershipCatalogCommand.StorePlacement store -> {
        long version = nodes.store(store);
        replicas.emptyLostLayouts();
        yield version;
      }
      case MembershipCatalogCommand.RegisterCoordinator register -> {
        originState = originState.founded(new CatalogOrigin(now, register.token()));
        Optional<CoordinatorId> survivor = nodes.survivorOf(register);
        CoordinatorId id = nodes.register(register);
        survivor.ifPresent(jobs::takeBackDeathOf);
        workspaces.closeOrphans();
        yield id;
      }
      case MembershipCatalogCommand.DeclareCoordinatorDead(CoordinatorId id) -> {
        long version = nodes.declareDead(id);
        workspaces.closeOrphans();
        yield version;
      }
      case MembershipCatalogCommand.RaiseClusterVersion(int version) -> {
        RollingUpgrades.requireSupportByLiveNodes(nodes.topology(), version);
        yield migration().to(version);
      }
      case MembershipCatalogCommand.MigrateCluster(int version, List<Location> encrypted) -> {
        if (nodes.clusterVersion() < version) {
          encrypted.forEach(accessControl.locations()::replace);
        }
        yield migration().to(version);
      }
      case MembershipCatalogCommand.RetypeView(String name, long version, List<Field> fields) ->
          definitions.retypeView(directory.keyOf(name), version, fields);
      case MembershipCatalogCommand.FinishRebinding() -> {
        nodes.setUnboundViews(false);
        yield nodes.clusterVersion();
      }
      case MembershipCatalogCommand.FinalizeUpgrade() -> {
        replicas.releaseFilesOfUpgrade();
        yield nodes.clusterVersion();
      }
    };
  }

  private ClusterMigration migration() {
    return new ClusterMigration(nodes, jobs, workspaces, replicas, objects);
  }

  private RegisteredWorker admit(MembershipCatalogCommand.ReportInventory inventory, long now) {
    RegisteredWorker worker = nodes.worker(inventory.worker());
    if (worker.incarnation() != inventory.incarnation() || worker.state() != WorkerState.JOINING) {
      return worker;
    }
    replicas.applyInventory(
        worker.id(), inventory.files(), new FileIdRange(inventory.from(), inventory.before()));
    return inventory.before().isEmpty() ? nodes.admit(worker, now) : worker;
  }

  private synchronized Supplier<?> prepare(CatalogQuery<?> query, SessionScope scope) {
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
      case CatalogQuery.ListLiveFiles(Optional<FileId> after) ->
          ready(tables.filesAfter(after, REPLICAS_PER_PAGE));
      case CatalogQuery.FindSecondLayoutFiles(List<FileId> files) ->
          ready(files.stream().filter(tables::isInSecondLayout).toList());

      case CatalogQuery.ListTables(String after, int limit) ->
          TableSummaryBuilder.page(
              names.tablesAfter(after).limit(pageSize(limit)).map(name -> ownedTable(names, name)),
              nodes.topology());
      case CatalogQuery.ListPartitions(String name) ->
          inTurn(partitionListing, Suppliers.ofInstance(partitions(names.keyOf(name))));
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
      case CatalogQuery.FollowMovedNames(UserIdentity user, NameResolution old) ->
          ready(new SearchPathResolver(names, user).follow(old));
      case CatalogQuery.SumTableBytes() ->
          ready(tables.versionSets().keySet().stream().mapToLong(tables::bytes).sum());
      case CatalogQuery.FindLayoutsWithSameRouting(Layout layout, Optional<UserIdentity> user) ->
          alike(layout, user.orElse(UserIdentity.ADMIN));
      case CatalogQuery.ReadJob(long id) -> jobStore.show(id);
      case CatalogQuery.FindEndedJobs(List<Long> ids) -> jobStore.endedAmong(ids);
      case CatalogQuery.ListJobs page -> jobStore.page(page);
      case CatalogQuery.ReadTopology(long known) ->
          ready(known == nodes.version() ? Optional.empty() : Optional.of(nodes.topology()));
      case CatalogQuery.CountJobs() -> ready(jobs.countUnfinishedJobs());
      case CatalogQuery.ReadUser(String name) -> ready(accessControl.find(name));
      case CatalogQuery.ListLocations(UserIdentity user) ->
          ready(accessControl.locations().usableBy(accessControl.requireUser(user)));
      case CatalogQuery.ListPools() -> ready(jobs.usageOfPools());
      case CatalogQuery.ListUsers() -> ready(accessControl.users());
      case CatalogQuery.ListGrants() -> ready(reader.grants());
      case CatalogQuery.ListGrantsAfter(Optional<TableGrant> after) ->
          ready(NamespaceReader.pageOf(reader.grants(), after));
      case CatalogQuery.ReadVisibility(UserIdentity user) -> ready(reader.visibilityFor(user));
      case CatalogQuery.OpenListingSnapshot(UserIdentity user) ->
          ready(snapshots.add(snapshot(names, user)));
      case CatalogQuery.OpenListingSnapshotAtBegin(String token) ->
          ready(snapshots.awaitBegin(token));
      case CatalogQuery.CloseListingSnapshot(long id) -> ready(snapshots.remove(id));
      case CatalogQuery.HasUnboundViews() -> ready(nodes.hasUnboundViews());
      case CatalogQuery.IsUpgradePending() -> ready(replicas.keepsFilesForUpgrade());
      case CatalogQuery.ReadOrigin() -> ready(originState.origin());
      case CatalogQuery.ListWrittenHolders(SessionScope writer) ->
          ready(new TransactionCommitter(workspaces.namespaceOf(writer)).writtenHolders());
      case CatalogQuery.CountReplicasByWorker() -> ready(tables.replicaCounts());
      case CatalogQuery.SumReplicaBytesByWorker() -> ready(tables.replicaBytes());
      case CatalogQuery.FindFragmentedTables(int limit) ->
          inTurn(compactionSearch, () -> fragmentedTables(pageSize(limit)));
      case CatalogQuery.ReadGoals(String name) ->
          ready(tables.versionsOf(names.keyOf(name)).goals());
      case CatalogQuery.FindUnmetGoals(String name) -> unmetGoals(names.keyOf(name));
      case CatalogQuery.FindOvergrownTables(Optional<String> only) ->
          inTurn(growthSearch, () -> overgrownTables(only));
      case CatalogQuery.FindGroupFamily find -> {
        var finder =
            new GroupFamilyFinder(List.copyOf(tables.versionSets().values()), this::ownerOf);
        yield () -> finder.find(find);
      }
      case CatalogQuery.MayRegroupByAppend(String name) -> ready(names.mayRegroupByAppend(name));
      case CatalogQuery.FindMisplacedTables find -> misplacedTables(find);
      case CatalogQuery.FindRepairs find -> inTurn(repairSearch, () -> repairs(find));
      case CatalogQuery.FindGarbage(WorkerId worker, long since, List<FileId> files) ->
          ready(replicas.garbage(worker, files, garbageHints.since(since, worker)));
      case CatalogQuery.ListLiveAttempts() ->
          ready(new LiveAttempts(sequence.last(), new TreeSet<>(jobs.liveAttempts().keySet())));
    };
  }

  private Supplier<ReadTablesReply> tablesFor(NamespaceReader.RequiredObjects required) {
    List<TableVersionSet> found = required.tableKeys().stream().map(tables::versionsOf).toList();
    ClusterTopology topology = nodes.topology();
    return () ->
        new ReadTablesReply(
            found.stream().flatMap(table -> table.forPlanning(topology).stream()).toList(),
            topology.version(),
            required.views(),
            required.closed(),
            required.claimants(),
            required.expected(),
            required.hiddenBounds());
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
        accessControl.locations().usableBy(accessControl.requireUser(user)),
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

  private Supplier<?> prepareFromSnapshot(SnapshotQuery<?> request) {
    ListingSnapshot snapshot = snapshots.get(request.snapshot());
    Supplier<?> answer = () -> snapshot.answer(request.query());
    return request.query() instanceof CatalogQuery.ListPartitions
        ? inTurn(partitionListing, () -> answer)
        : answer;
  }

  private Supplier<List<Layout>> alike(Layout layout, UserIdentity reader) {
    List<Table> alike =
        tables.versionSets().keySet().stream()
            .filter(name -> accessControl.mayRead(reader, name))
            .filter(name -> !accessControl.hidesBoundsFrom(reader.name(), name))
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
  private static Supplier<?> inTurn(Lock turn, Supplier<Supplier<?>> search) {
    return () -> {
      turn.lock();
      try {
        return search.get().get();
      } finally {
        turn.unlock();
      }
    };
  }

  private synchronized Supplier<ReplicaRepairList> repairs(CatalogQuery.FindRepairs query) {
    int limit = Math.clamp(query.limit(), 0, MAX_REPAIRS);
    ClusterTopology topology = nodes.topology();
    ReplicaSurvey survey =
        Objects.requireNonNullElseGet(replicaSurvey.get(), () -> new ReplicaSurvey(topology));
    replicaSurvey = new SoftReference<>(survey);
    Map<String, TableVersionSet> versionSets = allVersionSets();
    var obstacles =
        new RepairObstacles(
            replicas.barred(), Set.copyOf(query.failedRoutes()), Set.copyOf(query.unreadable()));
    long asOf = sequence.last();
    return () ->
        new ReplicaRepairList(
            asOf,
            MetadataSize.firstPage(
                survey.find(topology, versionSets, limit, obstacles).stream(),
                repair -> MetadataSize.of(repair.table()) + MetadataSize.of(repair.file())));
  }

  private synchronized Supplier<List<FragmentedTable>> fragmentedTables(int limit) {
    if (fragmentedTableFinder == null
        || fragmentedTableFinder.topologyVersion() != nodes.version()) {
      fragmentedTableFinder = new FragmentedTableFinder(nodes.topology());
    }
    FragmentedTableFinder current = fragmentedTableFinder;
    List<TableVersionSet> versionSets = List.copyOf(tables.versionSets().values());
    return () -> current.find(versionSets, limit);
  }

  /** What a transaction has deleted stays in other tables' joins until it is published. */
  private Supplier<List<FragmentedTable>> unmetGoals(String key) {
    TableVersionSet table = tables.versionsOf(key);
    List<TableVersionSet> published = List.copyOf(tables.versionSets().values());
    return StorageKeys.isPrivate(key)
        ? () -> UnmetGoalFinder.inTableAlone(table)
        : () -> UnmetGoalFinder.of(table, published);
  }

  private synchronized Supplier<List<OvergrownTable>> overgrownTables(Optional<String> only) {
    return overgrownTables.find(
        tables.versionSets().values(),
        name ->
            List.of(
                accessControl.ownerOf(directory.keyOf(name)),
                accessControl.keeperOfBounds(directory.keyOf(name))),
        nodes.topology().placement().slices(),
        only);
  }

  private Supplier<List<MisplacedTable>> misplacedTables(CatalogQuery.FindMisplacedTables query) {
    List<TableVersionSet> published =
        List.copyOf(
            Maps.filterKeys(tables.versionSets(), key -> !StorageKeys.isPrivate(key)).values());
    ClusterTopology topology = nodes.topology();
    return () -> new MisplacedTableFinder(published, topology, this::ownerOf).find(query);
  }

  private synchronized String ownerOf(String name) {
    return accessControl.ownerOf(directory.keyOf(name));
  }

  private static Supplier<Object> ready(Object reply) {
    return () -> reply;
  }
}
