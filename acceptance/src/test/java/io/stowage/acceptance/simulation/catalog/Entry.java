package io.stowage.acceptance.simulation.catalog;

import io.stowage.catalog.rejoin.Position;
import org.jspecify.annotations.Nullable;

/** The last entry of a log, and so the whole log. Logs that share a start share its entries. */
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
