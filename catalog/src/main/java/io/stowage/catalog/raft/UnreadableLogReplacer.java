package io.stowage.catalog.raft;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * Replaces applied log entries that can no longer be read by a snapshot. Ratis keeps only the
 * latest segments in memory, and would try for ever to send an older one that is damaged on disk.
 * It also replaces those before a migration, which may have credentials in the clear.
 */
final class UnreadableLogReplacer {
  private static final System.Logger LOGGER =
      System.getLogger(UnreadableLogReplacer.class.getName());

  private final RatisStateMachine machine;
  private final AtomicBoolean inDoubt = new AtomicBoolean();
  private OptionalLong replaceUpTo = OptionalLong.empty();

  UnreadableLogReplacer(RatisStateMachine machine) {
    this.machine = machine;
  }

  /** Takes note that sending the log has failed. Safe from any thread. */
  void doubt() {
    inDoubt.set(true);
  }

  /** To be called a few times a second, by one thread. */
  void step(RaftLog log) {
    try {
      if (replaceUpTo.isEmpty()) {
        replaceUpTo = machine.takeMigrationIndex();
      }
      if (replaceUpTo.isEmpty() && inDoubt.getAndSet(false)) {
        readAppliedEntries(log);
      }
      if (replaceUpTo.isPresent() && machine.snapshotUpTo(replaceUpTo.getAsLong())) {
        var _ = log.purge(replaceUpTo.getAsLong());
        replaceUpTo = OptionalLong.empty();
      }
    } catch (IOException | IllegalStateException e) {
      // Ratis throws the latter once it has closed its log.
      LOGGER.log(System.Logger.Level.DEBUG, "cannot replace the damaged log yet", e);
    }
  }

  private void readAppliedEntries(RaftLog log) {
    TermIndex applied = machine.getLastAppliedTermIndex();
    long first = log.getStartIndex();
    if (applied == null || first == RaftLog.INVALID_LOG_INDEX) {
      return;
    }
    try {
      for (long index = first; index <= applied.getIndex(); index++) {
        log.get(index);
      }
    } catch (RaftLogIOException e) {
      LOGGER.log(System.Logger.Level.WARNING, "writing a new snapshot, because of " + e);
      replaceUpTo = OptionalLong.of(applied.getIndex());
    }
  }
}
