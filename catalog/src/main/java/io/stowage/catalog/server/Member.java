package io.stowage.catalog.server;

import io.stowage.catalog.disk.MemberFolder;
import io.stowage.catalog.raft.Group;
import io.stowage.catalog.raft.Replica;
import io.stowage.catalog.rejoin.Epochs;
import io.stowage.catalog.rejoin.Question;
import io.stowage.catalog.rejoin.Rejoin;
import io.stowage.catalog.rejoin.Report;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.protocol.rpc.Transport;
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
 * its {@link Rejoin}.
 */
final class Member implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Member.class.getName());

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

  private final Group group;
  private final MemberFolder folder;
  private final Peers peers;
  private final QuorumClock clock;
  private final long life = new SecureRandom().nextLong();
  private final Rejoin rejoin;
  private final Replica replica;
  private volatile Standing standing = new Standing.Inquiring("starting");
  private volatile Future<?> lesson = CompletableFuture.completedFuture(false);

  Member(Group group, MemberFolder folder, Transport transport, QuorumClock clock, boolean founding)
      throws IOException {
    this.group = group;
    this.folder = folder;
    this.clock = clock;
    peers = new Peers(group, transport);
    rejoin = new Rejoin(group.self(), group.members().size(), life, founding);
    replica = new Replica(group, folder.raft(), transport, () -> standing);
  }

  Replica replica() {
    return replica;
  }

  Standing standing() {
    return standing;
  }

  /** Returns once this member votes, or Ratis has stopped. */
  void rejoin() throws IOException, InterruptedException {
    long started = System.nanoTime();
    Duration waitForLeader = FIRST_WAIT_FOR_LEADER;
    while (replica.isAlive() && !standing.votes()) {
      clock.refresh();
      if (rejoin.standing() instanceof Standing.Learning learning) {
        learn(learning, waitForLeader);
        waitForLeader =
            Collections.min(List.of(waitForLeader.multipliedBy(2), LONGEST_WAIT_FOR_LEADER));
      } else {
        peers.ask(rejoin.awaited(), rejoin.question()).forEach(rejoin::hear);
        if (!rejoin.closeRound(!passed(started, PATIENCE))) {
          pause();
        }
      }
      publishStanding();
    }
  }

  private void learn(Standing.Learning learning, Duration waitForLeader)
      throws InterruptedException {
    long lastTaught = System.nanoTime();
    try {
      for (rejoin.logReaches(replica.syncedLogEnd());
          !rejoin.standing().votes() && replica.isAlive();
          rejoin.logReaches(replica.syncedLogEnd())) {
        long term = replica.term();
        if (replica.leader().isPresent() || isBeingTaught()) {
          lastTaught = System.nanoTime();
        } else if ((Epochs.isFence(term) && term > learning.fence())
            || passed(lastTaught, waitForLeader)) {
          rejoin.startOver("found no member to catch up from; asking again");
          return;
        } else if (term == learning.fence() && lesson.isDone()) {
          lesson = peers.requestLesson(learning);
        }
        pause();
      }
    } finally {
      lesson.cancel(true);
    }
  }

  Report answer(Peers.Inquiry inquiry) throws IOException {
    if (!inquiry.addressee().equals(group)) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "another member was started with the seeds {0}, and this one with {1}",
          inquiry.addressee().members(),
          group.members());
      throw new IOException("the members disagree about their seeds");
    }
    if (isBeingTaught()) {
      throw new IOException("this member is receiving a log, which another fence would interrupt");
    }
    Question question = inquiry.question();
    switch (question.step()) {
      case LOOK -> {}
      case PROMISE -> folder.promise(question.epoch());
      case FENCE -> replica.fence(Epochs.fence(question.epoch()));
    }
    Report.Memory memory = Report.Memory.of(standing, folder.isBlank());
    return new Report(
        question,
        group.self(),
        life,
        memory,
        Math.max(folder.promised(), Epochs.of(replica.term())),
        replica.logEnd());
  }

  private boolean isBeingTaught() {
    return !lesson.isDone() && Epochs.isFence(replica.term());
  }

  private void publishStanding() throws IOException {
    Standing next = rejoin.standing();
    if (next.votes()) {
      folder.markCaughtUp();
    }
    if (!next.equals(standing)) {
      LOGGER.log(
          System.Logger.Level.INFO,
          "catalog member {0}: {1}",
          group.members().get(group.self()),
          describe(next));
    }
    standing = next;
  }

  static String describe(Standing standing) {
    return switch (standing) {
      case Standing.Inquiring(String detail) -> detail;
      case Standing.Learning learning -> "catching up to entry " + learning.goal().index();
      case Standing.Voting _ -> "caught up";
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
    standing = new Standing.Inquiring("stopped");
    replica.close();
  }
}
