package io.stowage.catalog.state;

import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.job.JobReadWriteSet;
import java.util.concurrent.locks.Lock;
import io.stowage.catalog.request.MembershipCatalogCommand;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
/**
 * The leader's work around a client's command. It computes placements on the caller's thread, and logs
 * only their result. So no search holds up other commands, and a later release may search in
 * another way and still replay the log.
 *
 * <p>That a placement is due is part of the replicated state. If the leader dies before it has stored
 * one, the next leader does so after its first command.
 */
final class CommandProposer {
  /** Each try fails only because yet another node has joined or left, whose command tries again. */
  private static final int MOST_TRIES = 3;

  private final Object stateLock;
  private final NodeRegistry nodes;
  private final Lock placing = new ReentrantLock();

  CommandProposer(Object stateLock, NodeRegistry nodes) {
    this.stateLock = stateLock;
    this.nodes = nodes;
  }

  <R> Optional<R> propose(CatalogCommand<R> command, CommandLog log) {
    if (!nodes.hasPlacement() && beginsToWrite(command)) {
      placing.lock();
      placeAndUnlock(true, log);
    }
    Optional<R> reply = log.commit(command);
    if (reply.isPresent() && nodes.needsPlacement(false)) {
      if (command instanceof MembershipCatalogCommand) {
        placing.lock();
        placeAndUnlock(false, log);
      } else if (placing.tryLock()) {
        placeAndUnlock(false, log);
      }
    }
    return reply;
  }

  private static boolean beginsToWrite(CatalogCommand<?> command) {
    return switch (command) {
      case JobCatalogCommand.Submit submit -> submit.readWriteSet().flatMap(JobReadWriteSet::target).isPresent();
      case JobCatalogCommand.Begin begin -> begin.readWriteSet().target().isPresent();
      default -> false;
    };
  }

  private void placeAndUnlock(boolean forWriting, CommandLog log) {
    try {
      for (int tries = 0; tries < MOST_TRIES && nodes.needsPlacement(forWriting); tries++) {
        Supplier<Optional<MembershipCatalogCommand.StorePlacement>> search;
        synchronized (stateLock) {
          search = nodes.nextPlacement();
        }
        if (search.get().flatMap(log::commit).isEmpty()) {
          return;
        }
      }
    } finally {
      placing.unlock();
    }
  }
}
