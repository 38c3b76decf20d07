package io.stowage.catalog.server;

import io.stowage.catalog.disk.CatalogMemberFolder;
import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftReplica;
import io.stowage.catalog.rejoin.MemberExclusion;
import io.stowage.catalog.rejoin.RaftTermEpochs;
import io.stowage.catalog.rejoin.RejoinProtocol;
import io.stowage.catalog.rejoin.RejoinRequest;
import io.stowage.catalog.rejoin.RejoinResponse;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One incarnation of a catalog member: a Ratis instance, and the timers and RPC calls that drive
 * its {@link RejoinProtocol}.
 */
final class CatalogMemberRuntime implements AutoCloseable {
  private static final System.Logger LOGGER =
      System.getLogger(CatalogMemberRuntime.class.getName());

  /**
   * How long to wait for all members to respond, since each further response lets the protocol
   * tolerate one more bad disk.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /**
   * How long to wait for missing entries before starting over. The wait doubles each time, because
   * each new fence costs the group an election.
   */
  private static final Duration FIRST_WAIT_FOR_LEADER = Duration.ofSeconds(3);

  private static final Duration LONGEST_WAIT_FOR_LEADER = Duration.ofSeconds(30);

  private final CatalogRaftGroup group;
  private final CatalogMemberFolder folder;
  private final RejoinRpcClient peers;
  private final QuorumClock clock;
  private final long incarnation = new SecureRandom().nextLong();
  private final ExclusionAnnouncer announcer;
  private final RejoinProtocol rejoin;
  private final RaftReplica replica;
  private volatile RejoinStatus status = new RejoinStatus.Inquiring("starting");
  private volatile Future<?> logTransfer = CompletableFuture.completedFuture(false);

  CatalogMemberRuntime(
      CatalogRaftGroup group,
      CatalogMemberFolder folder,
      RpcTransport transport,
      QuorumClock clock,
      boolean founding)
      throws IOException {
    this.group = group;
    this.folder = folder;
    this.clock = clock;
    peers = new RejoinRpcClient(group, transport);
    rejoin = new RejoinProtocol(group.self(), group.members().size(), incarnation, founding);
    replica = new RaftReplica(group, folder.raft(), transport, () -> status);
    if (replica.startedEmpty()) {
      try {
        folder.markBlank();
      } catch (IOException e) {
        replica.close();
        throw e;
      }
    }
    announcer = new ExclusionAnnouncer(group, transport, replica, () -> status);
    announcer.start();
  }

  RaftReplica replica() {
    return replica;
  }

  RejoinStatus status() {
    return status;
  }

  /** Returns once this member votes, or Ratis has stopped. */
  void rejoin() throws IOException, InterruptedException {
    long started = System.nanoTime();
    Duration waitForLeader = FIRST_WAIT_FOR_LEADER;
    while (replica.isAlive() && !status.votes()) {
      clock.refresh();
      if (rejoin.status() instanceof RejoinStatus.CatchingUp catchingUp) {
        catchUp(catchingUp, waitForLeader);
        waitForLeader =
            Collections.min(List.of(waitForLeader.multipliedBy(2), LONGEST_WAIT_FOR_LEADER));
      } else {
        peers.ask(rejoin.awaited(), rejoin.request()).forEach(rejoin::receive);
        if (!rejoin.closeRound(!passed(started, PATIENCE))) {
          pause();
        } else if (rejoin.status() instanceof RejoinStatus.CatchingUp) {
          replica.exclusions().inherit(rejoin.excludedEarlier());
        }
      }
      publishStatus();
    }
  }

  private void catchUp(RejoinStatus.CatchingUp catchingUp, Duration waitForLeader)
      throws InterruptedException {
    long lastTaught = System.nanoTime();
    try {
      for (replica.syncedLogEnd().ifPresent(rejoin::logReaches);
          !rejoin.status().votes() && replica.isAlive();
          replica.syncedLogEnd().ifPresent(rejoin::logReaches)) {
        long term = replica.term();
        if (replica.leader().isPresent() || isReceivingLog()) {
          lastTaught = System.nanoTime();
        } else if ((RaftTermEpochs.isFence(term) && term > catchingUp.fence())
            || passed(lastTaught, waitForLeader)) {
          rejoin.startOver("found no member to catch up from; asking again");
          return;
        } else if (term == catchingUp.fence() && logTransfer.isDone()) {
          logTransfer = peers.requestLogTransfer(catchingUp);
        }
        pause();
      }
    } finally {
      logTransfer.cancel(true);
    }
  }

  RejoinResponse answer(RejoinRpcClient.AddressedRejoinRequest addressed) throws IOException {
    if (!addressed.addressee().equals(group)) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "another member was started with the seeds {0}, and this one with {1}",
          addressed.addressee().members(),
          group.members());
      throw new IOException("the members disagree about their seeds");
    }
    if (isReceivingLog()) {
      throw new IOException("this member is receiving a log, which another fence would interrupt");
    }
    // So a member that has rejoined can stand in for any other.
    if (status.votes() && replica.exclusions().excludes(addressed.sender())) {
      throw new IOException("this member has yet to end its exclusion of the caller");
    }
    RejoinRequest request = addressed.request();
    switch (request.step()) {
      case INSPECT -> {}
      case PROMISE -> folder.promise(request.epoch());
      case FENCE -> replica.fence(RaftTermEpochs.fence(request.epoch()));
    }
    RejoinResponse.DiskState diskState = RejoinResponse.DiskState.of(status, folder.isBlank());
    return new RejoinResponse(
        request,
        group.self(),
        incarnation,
        diskState,
        Math.max(folder.promised(), RaftTermEpochs.of(replica.term())),
        replica.logEnd(),
        replica.exclusions().witnessed());
  }

  boolean witness(MemberExclusion exclusion) {
    return replica.exclusions().witness(exclusion, status.votes());
  }

  private boolean isReceivingLog() {
    return !logTransfer.isDone() && RaftTermEpochs.isFence(replica.term());
  }

  private void publishStatus() throws IOException {
    RejoinStatus next = rejoin.status();
    if (next.votes()) {
      folder.markCaughtUp();
    }
    if (!next.equals(status)) {
      LOGGER.log(
          System.Logger.Level.INFO,
          "catalog member {0}: {1}",
          group.members().get(group.self()),
          describe(next));
    }
    status = next;
  }

  static String describe(RejoinStatus status) {
    return switch (status) {
      case RejoinStatus.Inquiring(String detail) -> detail;
      case RejoinStatus.CatchingUp catchingUp ->
          "catching up to entry " + catchingUp.goal().index();
      case RejoinStatus.Voting _ -> "caught up";
    };
  }

  private static boolean passed(long since, Duration time) {
    return System.nanoTime() - since > time.toNanos();
  }

  /** Sleeps for a random time, so that members that start together do not keep colliding. */
  private static void pause() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(20, 120));
  }

  @Override
  public void close() throws IOException {
    announcer.prepareToStop();
    status = new RejoinStatus.Inquiring("stopped");
    announcer.close();
    replica.close();
  }
}
