package io.stowage.catalog.raft;

import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RequestsProto;
import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.rejoin.RaftTermEpochs;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.HighWaterMarkFile;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that Ratis drives. It applies committed log entries to the {@link
 * CatalogState}, and takes snapshots to keep the log short.
 */
final class RatisStateMachine extends BaseStateMachine {
  /**
   * A snapshot is due after this much log, or a quarter of the last snapshot's size if that is
   * more.
   */
  private static final long SNAPSHOT_AFTER_BYTES = 2 << 20;

  private static final Duration COARSEST_FILE_TIME = Duration.ofSeconds(3);

  private static final System.Logger LOGGER = System.getLogger(RatisStateMachine.class.getName());

  /**
   * A log entry: a command, the time at which the leader accepted it, and the leader's capacity.
   */
  record CommandLogEntry(CatalogTime time, CatalogCommand<?> command, long capacity) {}

  static final ProtoCodec<CommandLogEntry, RequestsProto.LogEntry> ENTRY =
      new ProtoCodec<>(CommandLogEntry.class, RequestsProto.LogEntry.getDefaultInstance());

  /**
   * A command's reply or rejection. It goes to a caller in this process, and so is never encoded.
   */
  record CommandResult(Supplier<?> reply) implements Message {
    @Override
    public ByteString getContent() {
      return ByteString.EMPTY;
    }
  }

  /** Tells whether a folder's files have been created, renamed or deleted. */
  private record FolderListing(FileTime modified, Set<Path> files) {}

  private final RaftSnapshotStorage snapshots;
  private final Path logFolder;
  private final HighWaterMarkFile applied;
  private @Nullable FolderListing syncedLogFolder;
  private long syncedAtNanos;

  /** A time of the log's folder that is so long past that any further change would show in it. */
  private @Nullable FileTime settledModification;

  private volatile CatalogState state = new CatalogState();
  private volatile Optional<Throwable> failure = Optional.empty();
  private long bytesSinceSnapshot;
  private final AtomicReference<OptionalLong> migrationIndex =
      new AtomicReference<>(OptionalLong.empty());
  private long snapshotMustReach = RaftLog.INVALID_LOG_INDEX;

  RatisStateMachine(RaftSnapshotStorage snapshots, Path logFolder, HighWaterMarkFile applied) {
    this.logFolder = logFolder;
    this.applied = applied;
    this.snapshots = snapshots;
  }

  /** The first failure that made this Ratis instance unfit to continue. */
  Optional<Throwable> failure() {
    return failure;
  }

  void fail(Throwable cause) {
    if (failure.isEmpty()) {
      failure = Optional.of(cause);
    }
  }

  /**
   * Records the failure. After one failed write Ratis fails all later ones, but it keeps running
   * and even stays leader.
   */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fail(cause);
  }

  /** The log entry with which this member, as the leader, proposes a command. */
  CommandLogEntry entryFor(CatalogCommand<?> command, CatalogTime now, long heapBytes) {
    return new CommandLogEntry(now, command, CatalogMemoryLimit.capacityOf(heapBytes));
  }

  CatalogState state() {
    return state;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    reinitialize();
  }

  /**
   * Ratis waits for this before it counts entries as synced. It syncs a new segment, but not the
   * folder that holds its name.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      FileTime modified = Files.getLastModifiedTime(logFolder);
      if (!modified.equals(settledModification)) {
        syncLogFolderIfChanged(modified);
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void syncLogFolderIfChanged(FileTime modified) throws IOException {
    long now = System.nanoTime();
    try (Stream<Path> files = Files.list(logFolder)) {
      var listing = new FolderListing(modified, files.collect(Collectors.toSet()));
      if (!listing.equals(syncedLogFolder)) {
        DurableFileOperations.sync(logFolder);
        syncedLogFolder = listing;
        syncedAtNanos = now;
        settledModification = null;
      } else if (now - syncedAtNanos > COARSEST_FILE_TIME.toNanos()) {
        settledModification = modified;
      }
    }
  }

  /**
   * Ratis is about to replace the snapshot and the log with a snapshot that it has received, but
   * neither verified nor synced. If this throws, nothing is replaced.
   */
  @Override
  public synchronized void pause() {
    try {
      snapshots.verifyAndSyncReceived();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    // Release the old state first, since two may not fit in the heap.
    state = new CatalogState();
    try {
      state = new CatalogState(snapshots.load());
      requireSupportedVersion();
    } catch (IOException | RuntimeException e) {
      fail(e);
      throw e;
    } catch (IOError e) {
      fail(e);
      throw new IOException(e.toString());
    }
    SnapshotInfo snapshot = snapshots.getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    bytesSinceSnapshot = 0;
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (failure.isPresent()) {
      // Ratis goes on after an entry has failed, and would send replies from a state without it.
      throw new IllegalStateException("this member has failed", failure.get());
    }
    LogEntryProto logged = transaction.getLogEntry();
    byte[] bytes = logged.getStateMachineLogEntry().getLogData().toByteArray();
    CommandResult result;
    try {
      CommandLogEntry entry = ENTRY.decode(bytes);
      state.beginCommand(RaftTermEpochs.of(logged.getTerm()), entry.time());
      result = apply(entry);
      if (entry.command() instanceof MembershipCatalogCommand.MigrateCluster) {
        migrationIndex.set(OptionalLong.of(logged.getIndex()));
      }
      requireSupportedVersion();
    } catch (RuntimeException | IOError unknown) {
      // Skipping the entry would leave this member with another state than the others.
      fail(unknown);
      throw unknown;
    }
    bytesSinceSnapshot += bytes.length;
    applied.raiseTo(logged.getIndex());
    updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
    return CompletableFuture.completedFuture(result);
  }

  private void requireSupportedVersion() {
    state.clusterVersion().ifPresent(version -> SoftwareRelease.CURRENT.requireAbleToOpen(version));
  }

  private CommandResult apply(CommandLogEntry entry) {
    try {
      Object reply = state.apply(entry.command(), entry.time(), entry.capacity());
      return new CommandResult(() -> reply);
    } catch (RuntimeException rejection) {
      // A bug affects every member in the same way. Stopping for it would stop all of them, at
      // every replay of the log.
      if (!(rejection instanceof StowageException)) {
        LOGGER.log(
            System.Logger.Level.ERROR,
            "cannot apply a " + entry.command().getClass().getSimpleName(),
            rejection);
      }
      return new CommandResult(
          () -> {
            throw rejection;
          });
    }
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    if (getLifeCycleState() != LifeCycle.State.RUNNING || failure.isPresent()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    if (!snapshots.isDrafting()
        && (snapshots.isLatestDamaged()
            || snapshots.latestIndex() < snapshotMustReach
            || bytesSinceSnapshot >= Math.max(SNAPSHOT_AFTER_BYTES, snapshots.latestBytes() / 4))) {
      snapshots.startDraft(state.image(), getLastAppliedTermIndex());
      bytesSinceSnapshot = 0;
    }
    return snapshots.publishDraft().orElse(RaftLog.INVALID_LOG_INDEX);
  }

  /** The entry of a migration that has been applied since the last call. */
  OptionalLong takeMigrationIndex() {
    return migrationIndex.getAndSet(OptionalLong.empty());
  }

  /** Takes a step towards a snapshot with this applied entry, and tells whether there is one. */
  synchronized boolean snapshotUpTo(long index) throws IOException {
    snapshotMustReach = index;
    takeSnapshot();
    return snapshots.latestIndex() >= index;
  }

  /** Ratis asks for a snapshot only after a command, and there may be none for a long time. */
  void replaceSnapshotIfDamaged() {
    snapshots.checkLatestIfInDoubt();
    try {
      if (snapshots.isLatestDamaged()) {
        takeSnapshot();
      }
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "cannot replace the damaged snapshot yet", e);
    }
  }

  @Override
  public RaftSnapshotStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public synchronized void close() {
    snapshots.awaitDraft();
  }
}
