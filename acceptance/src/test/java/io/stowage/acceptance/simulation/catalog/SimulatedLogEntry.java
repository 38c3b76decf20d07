package io.stowage.acceptance.simulation.catalog;

import io.stowage.catalog.rejoin.RaftLogPosition;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a Raft log. It links to the entry before it, so the last entry stands for the whole
 * log, and logs with a common prefix share its entries.
 */
final class SimulatedLogEntry {
  static final SimulatedLogEntry NONE =
      new SimulatedLogEntry(null, RaftLogPosition.EMPTY, () -> {});

  private final @Nullable SimulatedLogEntry previous;
  private final RaftLogPosition position;
  private final Runnable effect;

  private SimulatedLogEntry(
      @Nullable SimulatedLogEntry previous, RaftLogPosition position, Runnable effect) {
    this.previous = previous;
    this.position = position;
    this.effect = effect;
  }

  SimulatedLogEntry then(long term, Runnable nextEffect) {
    return new SimulatedLogEntry(this, new RaftLogPosition(term, position.index() + 1), nextEffect);
  }

  RaftLogPosition position() {
    return position;
  }

  void apply() {
    effect.run();
  }

  /** The log as it was at this index. */
  SimulatedLogEntry upTo(long index) {
    SimulatedLogEntry entry = this;
    while (entry.position.index() > index && entry.previous != null) {
      entry = entry.previous;
    }
    return entry;
  }

  boolean startsWith(SimulatedLogEntry other) {
    return upTo(other.position.index()).equals(other);
  }
}
