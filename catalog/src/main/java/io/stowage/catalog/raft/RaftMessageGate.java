package io.stowage.catalog.raft;

import com.google.common.base.Throwables;
import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;

/**
 * Passes the other members' messages to Ratis, if this member's rejoin status allows them.
 *
 * <p>They pass one at a time, and each only when the one before it is on disk. Ratis checks a
 * message's term and appends its entries in two separate steps, so a vote or a fence must not come
 * in between. It also acknowledges entries that it has already, even if they are not yet synced.
 */
public final class RaftMessageGate {
  /** After this long the sender has given up. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final Duration LONGEST_TURN = Duration.ofSeconds(3);
  private static final Duration SYNC_POLL = Duration.ofMillis(1);

  private final RaftServer.Division division;
  private final RaftServer server;
  private final RatisStateMachine machine;
  private final Supplier<RejoinStatus> status;
  private final Predicate<RaftPeerId> isExcluded;
  private final RaftLogPosition committed;
  private final Lock turn = new ReentrantLock(true);
  private volatile OptionalLong turnBegan = OptionalLong.empty();

  /** Something to do between two messages. */
  public interface Step<T> {
    T run() throws IOException;
  }

  /** This member had applied its log up to {@code committed} before it started. */
  RaftMessageGate(
      RaftServer.Division division,
      RatisStateMachine machine,
      Supplier<RejoinStatus> status,
      Predicate<RaftPeerId> isExcluded,
      RaftLogPosition committed) {
    this.isExcluded = isExcluded;
    this.committed = committed;
    this.division = division;
    this.machine = machine;
    this.status = status;
    server = division.getRaftServer();
  }

  public byte[] onRequestVote(ByteBuffer bytes) throws IOException {
    var request = RequestVoteRequestProto.parseFrom(bytes);
    return admit(
        request.getServerRequest(), RejoinStatus::votes, () -> server.requestVote(request));
  }

  public byte[] onAppendEntries(ByteBuffer bytes) throws IOException {
    var request = AppendEntriesRequestProto.parseFrom(bytes);
    return admit(
        request.getServerRequest(),
        now -> now.acceptsEntries(request.getLeaderTerm()),
        () -> append(request));
  }

  public byte[] onInstallSnapshot(ByteBuffer bytes) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(bytes);
    return admit(
        request.getServerRequest(),
        now -> now.acceptsEntries(request.getLeaderTerm()),
        () -> install(request));
  }

  boolean isAlive() {
    return machine.failure().isEmpty() && division.getInfo().isAlive();
  }

  /** Whether one message has been holding up all others for seconds. */
  public boolean isStuck() {
    return turnBegan.stream().anyMatch(began -> System.nanoTime() - began > LONGEST_TURN.toNanos());
  }

  /** Runs a step while no message is being handled. */
  public <T> T betweenMessages(Step<T> step) throws IOException {
    try {
      if (!turn.tryLock(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new IOException("this member is still writing an earlier message");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      turnBegan = OptionalLong.of(System.nanoTime());
      return step.run();
    } catch (IOException | RuntimeException e) {
      noteIfFromDisk(e);
      throw e;
    } finally {
      turnBegan = OptionalLong.empty();
      turn.unlock();
    }
  }

  private byte[] admit(
      RaftRpcRequestProto header, Predicate<RejoinStatus> allowed, Step<MessageLite> delivery)
      throws IOException {
    return betweenMessages(
        () -> {
          if (!header.getReplyId().equals(server.getId().toByteString())
              || !isAlive()
              || !allowed.test(status.get())) {
            throw new IOException("this member is rejoining, or is not the one addressed");
          }
          if (isExcluded.test(RaftPeerId.valueOf(header.getRequestorId()))) {
            throw new IOException("this member has yet to end its exclusion of the sender");
          }
          return delivery.run().toByteArray();
        });
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    // A deposed leader may well have other entries, and Ratis turns it away.
    if (request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
      if (request.hasPreviousLog()) {
        requireSameHistory(TermIndex.valueOf(request.getPreviousLog()));
      }
      for (LogEntryProto entry : request.getEntriesList()) {
        requireSameHistory(TermIndex.valueOf(entry));
      }
    }
    AppendEntriesReplyProto reply;
    try {
      reply = server.appendEntries(request.hasPreviousLog() ? request : withoutCommit(request));
    } catch (IOException | RuntimeException e) {
      // One of Ratis's assertions about its log has failed, and would fail at every retry.
      if (Throwables.getRootCause(e) instanceof IllegalStateException broken) {
        machine.fail(broken);
      }
      throw e;
    }
    if (reply.getResult() == AppendResult.SUCCESS) {
      awaitSynced(reply.getMatchIndex());
    }
    return reply;
  }

  /**
   * Stops this member for good if the sender has a later term's entry in place of a committed one.
   * That happens when a right disk comes back to members that have gone on from old ones. Ratis
   * forgets at a start what was committed, and would overwrite what may be its last copy.
   */
  private void requireSameHistory(TermIndex sent) throws IOException {
    if (sent.getIndex() <= committed.index() && sent.getTerm() > committed.term()) {
      var contradiction =
          new StowageException(
              SqlState.PROTOCOL_VIOLATION,
              "another member's log contradicts the %d entries that this one has applied, so one of the two has gone back in time; if this disk is the right one, stop all members and replace the folder `raft` of the others with a copy of this one's; otherwise empty this member's folder"
                  .formatted(committed.index()));
      machine.fail(contradiction);
      throw new IOException(contradiction.getMessage());
    }
  }

  /** Where no previous entry is named, Ratis commits one entry more than it has compared. */
  private static AppendEntriesRequestProto withoutCommit(AppendEntriesRequestProto request) {
    return request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    RaftSnapshotStorage snapshots = machine.getStateMachineStorage();
    var heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(request.getServerRequest())
            .setLeaderTerm(request.getLeaderTerm());
    // The log may be changed only once this member follows the sender.
    if (append(heartbeat.build()).getResult() != AppendResult.NOT_LEADER) {
      TermIndex snapshotEnd = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
      requireSameHistory(snapshotEnd);
      reconcileLogWith(snapshotEnd);
      snapshots.prepareToReceive(request.getSnapshotChunk());
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    if (reply.getResult() == InstallSnapshotResult.SUCCESS
        && request.getSnapshotChunk().getDone()) {
      snapshots.installed();
    }
    return reply;
  }

  /**
   * Ratis drops the log for a snapshot only if the log is not longer. Otherwise it keeps entries
   * that the snapshot contradicts, and sends them on when it leads. So a log with another entry at
   * the snapshot's end is cut short. One with the same entry is committed up to there, and Ratis
   * then answers that it needs no snapshot.
   */
  private void reconcileLogWith(TermIndex snapshotEnd) throws IOException {
    RaftLog log = division.getRaftLog();
    awaitSynced(log.getNextIndex() - 1);
    TermIndex own = log.getTermIndex(snapshotEnd.getIndex());
    if (snapshotEnd.equals(own)) {
      log.updateCommitIndex(snapshotEnd.getIndex(), division.getInfo().getCurrentTerm(), false);
    } else if (own != null) {
      IOUtils.getFromFuture(log.truncate(own.getIndex()), () -> "truncating the log");
    }
  }

  private void awaitSynced(long index) throws IOException {
    while (division.getRaftLog().getFlushIndex() < index) {
      if (!isAlive()) {
        throw new IOException("this member has stopped");
      }
      LockSupport.parkNanos(SYNC_POLL.toNanos());
    }
  }

  /**
   * Stops this replica if the failure came from the disk. Ratis changes its term, vote and snapshot
   * in memory even if it cannot write them.
   */
  private void noteIfFromDisk(Exception failure) {
    Throwable root = Throwables.getRootCause(failure);
    if (root instanceof IOException
        && !lostRaceForTermFile(root)
        && Arrays.stream(root.getStackTrace())
            .limit(1)
            .anyMatch(frame -> "java.base".equals(frame.getModuleName()))) {
      machine.fail(root);
    }
  }

  /**
   * Ratis starts an election without the lock under which it handles messages, so both may write
   * the term file's draft, and only one can rename it. That costs the message and nothing else: the
   * term in memory is right, and {@link RaftFolderRecovery} does not read the file.
   */
  private static boolean lostRaceForTermFile(Throwable root) {
    return root instanceof NoSuchFileException missing
        && String.valueOf(missing.getFile()).endsWith("raft-meta.tmp");
  }
}
