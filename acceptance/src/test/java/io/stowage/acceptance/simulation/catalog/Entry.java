package io.stowage.acceptance.simulation.catalog;

import io.stowage.catalog.rejoin.Position;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a Raft log. It links to the entry before it, so the last entry stands for the whole
 * log, and logs with a common prefix share its entries.
 */
final class Entry {
  static final Entry NONE = new Entry(null, Position.EMPTY, () -> {});

  private final @Nullable Entry previous;
  private final Position position;
  private final Runnable effect;

  private Entry(@Nullable Entry previous, Position position, Runnable effect) {
    this.previous = previous;
    this.position = position;
    this.effect = effect;
  }

  Entry then(long term, Runnable nextEffect) {
    return new Entry(this, new Position(term, position.index() + 1), nextEffect);
  }

  Position position() {
    return position;
  }

  void apply() {
    effect.run();
  }

  /** The log as it was at this index. */
  Entry upTo(long index) {
    Entry entry = this;
    while (entry.position.index() > index && entry.previous != null) {
      entry = entry.previous;
    }
    return entry;
  }

  boolean startsWith(Entry other) {
    return upTo(other.position.index()).equals(other);
  }
}
