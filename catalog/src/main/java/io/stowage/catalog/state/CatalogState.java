package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.audit.AuditLog;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.night.NightCallProcessor;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.night.NightStore;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.replay.RollingUpgrades;
import io.stowage.catalog.replay.TrackingByName;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.NightCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.RestoreCatalogCommand;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.ObjectDefinitionStore;
import io.stowage.catalog.schema.TableHistory;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileIdRange;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The catalog as a deterministic state machine. It reads no clock and does no I/O.
 *
 * <p>Commands take turns under one lock. A query holds it only to pick out immutable values, and
 * does any long work on them afterwards.
 */
public final class CatalogState {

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
  private final AttemptRegistry attempts;
  private final JobEnder ender;
  private final JobTakeovers takeovers;
  private final CatalogQueryProcessor queries;
  private final ReplicaTracker replicas;
  private final GarbageHintLog garbageHints;
  private final CommandProposer proposer;
  private final ClusterRestorer restorer;
  private final NightStore nights;
  private final NightRecorder nightRecorder;
  private final ReadQueue reads = new ReadQueue();
  private final AuditRecorder audit;

  /** The backups that this member is serving. It is no part of the replicated state. */
  private final Map<Long, Optional<CatalogImage>> awaitedImages = new ConcurrentHashMap<>();

  private volatile CatalogOriginState originState;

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
            image.lineages,
            image.tableHistory,
            directory::nameOf,
            garbageHints::add,
            nodes::clusterVersion);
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
            new TableHistory(directory, tables, definitions, accessControl, nodes::clusterVersion),
            sequence::next,
            nodes::clusterVersion,
            new TrackingByName());
    var privateWrites = new PrivateWriteLog(image.head.privateWrites());
    nights = new NightStore(image.schemas.nights());
    workspaces =
        new WorkspaceRegistry(
            image.schemas.workspaces(),
            objects,
            nodes::isAlive,
            ((LongConsumer) privateWrites::noteClosed).andThen(nights::noteClosed));
    accessControl.locations().restore(image.head.locations());
    jobStore =
        new JobRecordStore(image.head.lastJob(), image.unfinished, image.history, privateWrites);
    stagedFiles = new StagedFileStore(image.stagedFiles);
    audit = new AuditRecorder(new AuditLog(image.schemas.audit()), nodes::clusterVersion);
    nightRecorder = new NightRecorder(nights, workspaces);
    var stores =
        new CatalogStores(
            sequence,
            nodes,
            objects,
            workspaces,
            jobStore,
            stagedFiles,
            garbageHints,
            nightRecorder,
            audit);
    attempts = new AttemptRegistry(stores);
    ender = new JobEnder(stores, attempts);
    takeovers = new JobTakeovers(stores, attempts, ender);
    jobs =
        new JobCommandProcessor(
            stores, attempts, ender, new AttemptStarter(stores, attempts), takeovers);
    replicas =
        new ReplicaTracker(image.head.replicas(), sequence, nodes, tables, attempts.liveAttempts());
    restorer =
        new ClusterRestorer(
            stores, replicas, backup -> originState = originState.continuing(backup));
    proposer = new CommandProposer(this, nodes, tables);
    queries =
        new CatalogQueryProcessor(
            stores,
            attempts,
            replicas,
            new MaintenanceSearches(stores, replicas, this),
            () -> originState.origin());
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
            accessControl.owners().all(),
            accessControl.grants().all(),
            accessControl.claims().expectedNames(),
            accessControl.pools().all());
    return new CatalogImage(
        head,
        List.copyOf(jobStore.unfinished()),
        stagedFiles.image(),
        jobStore.historyImage(),
        tables.allVersionSets(),
        tables.historyImage(),
        new CatalogImage.SchemaImage(
            directory.image(),
            List.copyOf(definitions.all().values()),
            workspaces.image(),
            nights.image(),
            audit.log().image()));
  }

  /**
   * Returns an image for a backup, of exactly the state whose files were pinned for it. Empty if
   * this member did not get to apply the command.
   *
   * @param pin commits the command that pins it, and returns once this member has applied it or has
   *     given up
   */
  public Optional<CatalogImage> backUp(long backup, Runnable pin) {
    // A catalog that has stopped itself takes no command, but can be kept by way of a backup.
    if (clusterVersion().isEmpty() || !isTrusted()) {
      return Optional.of(image());
    }
    awaitedImages.put(backup, Optional.empty());
    try {
      pin.run();
      return awaitedImages.getOrDefault(backup, Optional.empty());
    } finally {
      awaitedImages.remove(backup);
    }
  }

  private Object applyToJobs(JobCatalogCommand<?> command, CatalogTime now) {
    long before = sequence.last();
    Object reply = jobs.apply(command, now);
    // A Begin that is sent again opens no attempt, and its inputs were pinned at an earlier moment.
    if (!attempts.liveAttempts().tailMap(before + 1).isEmpty()) {
      if (command instanceof JobCatalogCommand.Submit submit) {
        queries.noteBegun(submit.submission());
      } else if (command instanceof JobCatalogCommand.Begin begin) {
        queries.noteBegun(jobStore.get(begin.job()).submission());
      }
    }
    return reply;
  }

  private int applyToReplicas(ReplicaCatalogCommand command, CatalogTime now) {
    int affected = replicas.apply(command, now.millis());
    if (command instanceof ReplicaCatalogCommand.PinBackup(long backup) && affected > 0) {
      audit.noteBackup("", "backup", now);
      takeAwaitedImage(backup);
    } else if (command instanceof ReplicaCatalogCommand.PinNamedBackup named && affected > 0) {
      audit.noteBackup(named.name(), "backup", now);
      takeAwaitedImage(named.backup());
    }
    return affected;
  }

  private void takeAwaitedImage(long backup) {
    awaitedImages.computeIfPresent(backup, (_, _) -> Optional.of(image().withoutTableHistory()));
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
  public synchronized <R> R apply(CatalogCommand<R> command, CatalogTime now, long capacity) {
    workspaces.memory().setCapacity(capacity);
    originState.requireTrusted();
    try {
      return execute(command, now, capacity);
    } catch (RuntimeException failure) {
      if (clusterVersion().orElse(0) >= SoftwareRelease.SETTLED_FAILURES_VERSION) {
        settleFailedCommand(now);
      }
      throw failure;
    }
  }

  /**
   * No snapshot has what the parts keep for the length of one command. If the next command found
   * that, a member that has just started would differ from the others.
   */
  private void settleFailedCommand(CatalogTime now) {
    nightRecorder.endCommand();
    try {
      objects.history().settle(0, now);
      jobs.recordHeldFailures(now);
    } catch (RuntimeException _) {
      objects.history().endCommand();
      var _ = workspaces.takeAbandonedFailures();
    }
  }

  @SuppressWarnings("unchecked") // Each case answers with the type that its command declares.
  private <R> R execute(CatalogCommand<R> command, CatalogTime now, long capacity) {
    boolean founds =
        nodes.clusterVersion() == NodeRegistry.UNFOUNDED
            && (command instanceof MembershipCatalogCommand.RegisterWorker
                || command instanceof MembershipCatalogCommand.RegisterCoordinator);
    Object reply =
        switch ((CatalogCommand<?>) command) {
          case JobCatalogCommand<?> job -> applyToJobs(job, now);
          case MembershipCatalogCommand<?> node -> applyToNodes(node, now.millis());
          case ReplicaCatalogCommand copy -> applyToReplicas(copy, now);
          case RestoreCatalogCommand step -> restorer.apply(step, now);
          case HistoryCatalogCommand.ExpireHistory _ -> objects.history().retention().expire(now);
          case HistoryCatalogCommand.EvictVersions(List<Long> serials) ->
              objects.history().retention().evict(serials, now);
          case HistoryCatalogCommand.EvictHistory limits ->
              objects.history().retention().evict(limits, now);
          case WorkspaceCommand workspace -> workspaces.apply(workspace);
          case NightCommand night ->
              new NightCallProcessor(nights, workspaces, night.user())
                  .apply(
                      night.call(),
                      night.scope(),
                      (which, reason) -> ender.cancelAll(which, reason, now),
                      now);
        };
    if (founds && nodes.clusterVersion() >= SoftwareRelease.USER_SCHEMAS_VERSION) {
      accessControl.grants().closeToPublic();
    }
    jobs.recordHeldFailures(now);
    tables.packKeptFiles(capacity);
    return (R) reply;
  }

  public <R> R read(CatalogRead<R> request) {
    return read(request, () -> false);
  }

  /** Answers a query, or throws if its caller has {@code left} by the time of its turn. */
  @SuppressWarnings("unchecked") // Each case answers with the type that its query declares.
  public <R> R read(CatalogRead<R> request, BooleanSupplier left) {
    originState.requireTrusted();
    Supplier<?> answer =
        switch (request) {
          case CatalogQuery<R> query ->
              underLock(left, () -> queries.prepare(query, SessionScope.NONE, left));
          case SessionQuery<R> scoped ->
              underLock(left, () -> queries.prepare(scoped.query(), scoped.scope(), left));
          case SnapshotQuery<R> earlier ->
              (CatalogQuery<?>) earlier.query() instanceof CatalogQuery.ListTableHistory list
                  ? () -> underLock(left, () -> queries.listHistory(earlier.snapshot(), list))
                  : queries.prepareFromSnapshot(earlier, left);
        };
    return (R) answer.get();
  }

  /** Only one read at a time asks for the lock, so a command never waits behind a queue of them. */
  private <T> T underLock(BooleanSupplier left, Supplier<T> read) {
    return reads.inTurn(
        left,
        () -> {
          synchronized (this) {
            return read.get();
          }
        });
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
        && replicas.pendingUpgrade().isEmpty();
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
    List<Long> numbers = new ArrayList<>(List.of(witnessed));
    if (request instanceof CatalogQuery.FindGarbage query) {
      numbers.add(query.since());
      numbers.addAll(query.witnessed());
    }
    return numbers.stream()
        .mapToLong(Long::longValue)
        .filter(seen -> !sequence.hasIssued(seen))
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
      case MembershipCatalogCommand.SetMirrors set -> nodes.setMirrors(set.mirrors());
      case MembershipCatalogCommand.StorePlacement store -> {
        long version = nodes.store(store);
        replicas.emptyLostLayouts();
        yield version;
      }
      case MembershipCatalogCommand.RegisterCoordinator register -> {
        originState = originState.founded(new CatalogOrigin(now, register.token()));
        Optional<CoordinatorId> survivor = nodes.survivorOf(register);
        CoordinatorId id = nodes.register(register);
        survivor.ifPresent(takeovers::takeBackDeathOf);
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
        yield migration(now).to(version);
      }
      case MembershipCatalogCommand.MigrateCluster(int version, List<Location> encrypted) -> {
        if (nodes.clusterVersion() < version) {
          encrypted.forEach(accessControl.locations()::replace);
          if (version >= SoftwareRelease.DATED_GRANTS_VERSION) {
            accessControl.editor().closeToLaterUsers();
          }
        }
        yield migration(now).to(version);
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

  /** Forgets the versions that only other backups had pinned, and starts a new history. */
  synchronized void settleAfterRestore(CatalogTime now) {
    tables.unpinVersions(List.of());
    objects.history().beginAfter(sequence.last(), now);
    audit.noteBackup("", "restore", now);
  }

  private ClusterMigration migration(long now) {
    return new ClusterMigration(
        nodes, attempts, ender, workspaces, replicas, objects, CatalogTime.exactly(now));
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
}
