package io.stowage.catalog.raft;

import com.google.common.base.Throwables;
import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.paging.BytePager;
import io.stowage.catalog.rejoin.ExclusionProtocol;
import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.HighWaterMarkFile;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.EOFException;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/**
 * One Ratis server instance on a member's folder. It lets a Raft message in or out only if the
 * member's rejoin status allows it.
 */
public final class RaftReplica implements AutoCloseable {
  private static final int MAX_COMMAND_BYTES = RatisSettings.MAX_BATCH_BYTES - 1024;
  private static final long COMMIT_SECONDS = 30;

  /** Long enough for the others to hold several elections. */
  private static final Duration ABSTENTION = Duration.ofSeconds(6);

  /**
   * What Ratis throws when its files make no sense. A disk that is full or failing says nothing
   * about what is on it.
   */
  private static final Set<Class<?>> SIGNS_OF_DAMAGE =
      Set.of(
          ChecksumException.class,
          CorruptedFileException.class,
          EOFException.class,
          IllegalArgumentException.class,
          IllegalStateException.class,
          InvalidProtocolBufferException.class,
          NumberFormatException.class);

  private static final Pattern PARSERS =
      Pattern.compile("RaftStorageMetadataFile|SegmentedRaftLog(Reader|InputStream)|MD5FileUtil");

  private final CatalogRaftGroup group;

  private final Supplier<RejoinStatus> status;
  private final RatisStateMachine machine;
  private final UnreadableLogReplacer unreadableLog;
  private final RatisTransportAdapter rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();

  private final RaftMessageGate gate;
  private final ExclusionProtocol exclusions;
  private final Path termFile;
  private final BytePager pager;
  private final boolean startedEmpty;

  /**
   * Loads the snapshot and the log.
   *
   * @throws StowageException with DATA_CORRUPTED if they cannot be used
   */
  public RaftReplica(
      CatalogRaftGroup group, Path folder, RpcTransport transport, Supplier<RejoinStatus> status)
      throws IOException {
    this.group = group;
    this.status = status;
    pager = BytePager.startIn(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
    Path groupFolder = groupFolder(group, folder);
    termFile = RaftFolderRecovery.termFile(groupFolder);
    var snapshots = new RaftSnapshotStorage(groupFolder);
    HighWaterMarkFile applied;
    try {
      applied = new HighWaterMarkFile(groupFolder.resolve("applied"), "log");
      startedEmpty =
          RaftFolderRecovery.recover(groupFolder, snapshots, applied.highest())
              .equals(RaftLogPosition.EMPTY);
      machine =
          new RatisStateMachine(snapshots, RaftFolderRecovery.logFolder(groupFolder), applied);
    } catch (IOException | RuntimeException e) {
      throw explain(e, folder);
    }
    unreadableLog = new UnreadableLogReplacer(machine);
    exclusions =
        new ExclusionProtocol(group.self(), group.members().size(), this::term, this::logEnd);
    rpc =
        new RatisTransportAdapter(
            group, transport, status, this::excludes, snapshots::doubtLatest, unreadableLog::doubt);
    server =
        RaftServer.newBuilder()
            .setServerId(group.peer(group.self()))
            .setGroup(group.toRatis())
            .setStateMachine(machine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.forFolder(folder))
            .setParameters(rpc.asParameters())
            .build();
    try {
      server.start();
      division = server.getDivision(group.id());
      DurableFileOperations.syncTree(folder);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw explain(e, folder);
    }
    TermIndex lastApplied =
        applied.highest() == 0 ? null : division.getRaftLog().getTermIndex(applied.highest());
    gate =
        new RaftMessageGate(division, machine, status, this::excludes, orSnapshotEnd(lastApplied));
  }

  /**
   * Writes a restored image into an empty folder as a snapshot, with a term that belongs to no
   * epoch.
   */
  public static void seed(CatalogRaftGroup group, Path folder, CatalogImage image, long now)
      throws IOException {
    Path groupFolder = groupFolder(group, folder);
    // Ratis clears a folder that it has not formatted itself.
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(groupFolder.toFile())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build()) {
      storage.initialize();
    }
    new RaftSnapshotStorage(groupFolder).seed(image, TermIndex.valueOf(1, now));
    DurableFileOperations.syncTree(folder);
  }

  /** Whether the folder had neither a snapshot nor a log entry. */
  public boolean startedEmpty() {
    return startedEmpty;
  }

  /** Takes the other members' messages. */
  public RaftMessageGate gate() {
    return gate;
  }

  /** It decides with which members no messages are exchanged. */
  public ExclusionProtocol exclusions() {
    return exclusions;
  }

  public long term() {
    return division.getInfo().getCurrentTerm();
  }

  public Optional<NodeAddress> leader() {
    return group.address(division.getInfo().getLeaderId());
  }

  /** False once Ratis has stopped itself, or has met a {@link #failure()}. */
  public boolean isAlive() {
    return gate.isAlive();
  }

  /** A write that failed, or something in the log that this release does not know. */
  public Optional<Throwable> failure() {
    return machine.failure();
  }

  public RaftLogPosition logEnd() {
    return orSnapshotEnd(division.getRaftLog().getLastEntryTermIndex());
  }

  /** Empty while a slow disk holds up a message, which may be about to change the answer. */
  public Optional<RaftLogPosition> syncedLogEnd() {
    RaftLog log = division.getRaftLog();
    try {
      return Optional.of(
          gate.betweenMessages(
              () ->
                  orSnapshotEnd(
                      log.getFlushIndex() < 0 ? null : log.getTermIndex(log.getFlushIndex()))));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** The first entry that has been appended and is not yet synced. */
  public OptionalLong firstUnsyncedEntry() {
    RaftLog log = division.getRaftLog();
    long next = log.getFlushIndex() + 1;
    return next < log.getNextIndex() ? OptionalLong.of(next) : OptionalLong.empty();
  }

  /** Raises the term to at least this fence. */
  public void fence(long fence) throws IOException {
    if (term() < fence) {
      gate.betweenMessages(
          () -> server.appendEntries(RejoinLogSender.under(fence, group, group.self()).build()));
    }
    // A message of an earlier term may have been let in just before the term rose.
    if (gate.betweenMessages(this::term) < fence || !isAlive()) {
      throw new IOException("Ratis did not move to term " + fence);
    }
  }

  public boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  /**
   * Makes a candidate a follower, which will stand again. Ratis ends an election for good if it
   * cannot write its term, and yet stays a candidate.
   */
  public void standDown() {
    try {
      gate.betweenMessages(
          () -> server.appendEntries(RejoinLogSender.under(term(), group, group.self()).build()));
    } catch (IOException _) {
      // The caller tries again while this member is a candidate.
    }
  }

  /**
   * Stops this replica if its folder has gone, since writes to an open file would still succeed.
   * Replaces a snapshot or a log that has turned out to be damaged. To be called a few times a
   * second.
   */
  public void checkFiles() {
    if (Files.notExists(termFile)) {
      machine.fail(new NoSuchFileException(termFile.toString()));
    }
    if (pager.isBroken()) {
      machine.fail(
          new IOException("its lists of files could not be written to its disk, or read back"));
    }
    machine.replaceSnapshotIfDamaged();
    unreadableLog.step(division.getRaftLog());
  }

  /**
   * The size of a snapshot that another member has begun to send and that is not installed, or 0.
   */
  public long offeredSnapshotBytes() {
    return machine.getStateMachineStorage().offeredBytes();
  }

  public void sendLogTo(int receiver, RejoinStatus.CatchingUp transfer) throws IOException {
    try {
      new RejoinLogSender(
              division,
              group,
              receiver,
              transfer.fence(),
              () -> status.get().maySendLog(transfer, term(), logEnd()))
          .sendUpTo(logEnd().index());
    } catch (RaftLogIOException e) {
      unreadableLog.doubt();
      throw e;
    }
  }

  /**
   * Commits a command. Empty if this member does not lead, or stopped leading; the command may then
   * still take effect.
   */
  public <R> Optional<R> apply(CatalogCommand<R> command, CatalogTime now) {
    return apply(command, now, Runtime.getRuntime().maxMemory());
  }

  /** Likewise, in a group whose smallest member has this heap. */
  @SuppressWarnings("unchecked") // The reply is the one that the state gave to this command.
  public <R> Optional<R> apply(CatalogCommand<R> command, CatalogTime now, long heapBytes) {
    if (!leads()) {
      return Optional.empty();
    }
    machine.state().requireTrusted();
    byte[] entry = RatisStateMachine.ENTRY.encode(machine.entryFor(command, now, heapBytes));
    if (entry.length > MAX_COMMAND_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a %s of %d bytes is more than the catalog takes at once; use fewer partitions or files"
              .formatted(command.getClass().getSimpleName(), entry.length));
    }
    return submit(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
        .map(reply -> (R) ((RatisStateMachine.CommandResult) reply.getMessage()).reply().get());
  }

  /**
   * Returns a state that includes every command answered so far, after a majority has confirmed
   * that this member still leads.
   *
   * <p>Ratis's own linearizable read skips that confirmation if nothing has been committed since
   * the previous one, so a leader that is cut off would return stale data.
   */
  public Optional<CatalogState> currentState() {
    long term = term();
    CatalogState state = machine.state();
    boolean leads = leads() && term() == term;
    return leads && rpc.othersAreNotPast(term, group.majority() - 1)
        ? Optional.of(state)
        : Optional.empty();
  }

  /**
   * Answers from the {@link #currentState}. Empty also if this member fails meanwhile, since the
   * read may then have seen half of a command.
   */
  public <R> Optional<R> read(Function<CatalogState, R> reader) {
    try {
      return currentState().map(reader).filter(_ -> isAlive() && !pager.isBroken());
    } catch (IOError e) {
      machine.fail(e);
      return Optional.empty();
    }
  }

  /** Whether much of the log is on its way to a follower, so that commands may have to wait. */
  public boolean isSendingLog() {
    return rpc.isTransferring();
  }

  /** This member's state, which may be behind. */
  public CatalogState appliedState() {
    return machine.state();
  }

  /**
   * Whether a majority answers right now. Knowing a leader is not enough, since Ratis remembers one
   * for a while after it has died.
   */
  public boolean reachesMajority() {
    return rpc.othersAreNotPast(term(), group.majority() - 1);
  }

  /**
   * Steps down, if this member leads and the others that answer are a majority without it. Returns
   * whether it did.
   */
  public boolean yieldLeadership() throws IOException {
    if (!leads() || !rpc.othersAreNotPast(term(), group.majority())) {
      return false;
    }
    rpc.abstainFor(ABSTENTION);
    var _ =
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                client,
                server.getId(),
                group.id(),
                CallId.getAndIncrement(),
                null,
                ABSTENTION.toMillis()));
    return true;
  }

  @Override
  public void close() throws IOException {
    RatisCacheEviction.of(division.getRaftLog()).close();
    server.close();
    machine.getStateMachineStorage().deleteScratchFiles();
  }

  private boolean excludes(RaftPeerId peer) {
    return group.isAmong(peer, exclusions::excludes);
  }

  /** As far as this member knows. One that does not can answer no client. */
  public boolean leads() {
    return isAlive() && status.get().votes() && division.getInfo().isLeaderReady();
  }

  private Optional<RaftClientReply> submit(Message message) {
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(group.id())
            .setCallId(CallId.getAndIncrement())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(message)
            .build();
    try {
      return Optional.of(awaitCommit(server.submitClientRequestAsync(request)))
          .filter(RaftClientReply::isSuccess);
    } catch (IOException | ExecutionException | TimeoutException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private RaftClientReply awaitCommit(Future<RaftClientReply> reply)
      throws ExecutionException, InterruptedException, TimeoutException {
    while (true) {
      try {
        return reply.get(COMMIT_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        if (!isSendingLog()) {
          throw e;
        }
      }
    }
  }

  private RaftLogPosition orSnapshotEnd(@Nullable TermIndex entry) {
    RaftLogPosition snapshot = snapshotEnd();
    return entry == null || entry.getIndex() <= snapshot.index()
        ? snapshot
        : new RaftLogPosition(entry.getTerm(), entry.getIndex());
  }

  private RaftLogPosition snapshotEnd() {
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    return snapshot == null
        ? RaftLogPosition.EMPTY
        : new RaftLogPosition(snapshot.getTerm(), snapshot.getIndex());
  }

  private static Path groupFolder(CatalogRaftGroup group, Path folder) {
    return folder.resolve(group.cluster().toString());
  }

  /**
   * Whether one of Ratis's file parsers threw this. They throw plain IOExceptions, whereas an error
   * of the disk starts in the JDK.
   */
  private static boolean isParseError(Throwable root) {
    return root instanceof IOException
        && Arrays.stream(root.getStackTrace())
            .limit(1)
            .anyMatch(frame -> PARSERS.matcher(frame.getClassName()).find());
  }

  private static StowageException explain(Exception failure, Path folder) {
    Throwable root = Throwables.getRootCause(failure);
    boolean damaged = SIGNS_OF_DAMAGE.contains(root.getClass()) || isParseError(root);
    SqlState state =
        Throwables.getCausalChain(failure).stream()
            .flatMap(
                cause ->
                    cause instanceof StowageException ours
                        ? Stream.of(ours.state())
                        : Stream.empty())
            .findFirst()
            .orElse(damaged ? SqlState.DATA_CORRUPTED : SqlState.IO_ERROR);
    return new StowageException(
        state,
        "cannot load the catalog in %s: %s"
            .formatted(folder, root instanceof StowageException ? root.getMessage() : root),
        failure);
  }
}
