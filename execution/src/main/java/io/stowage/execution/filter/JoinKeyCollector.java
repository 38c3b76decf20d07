package io.stowage.execution.filter;

import io.stowage.columns.vector.LongVector;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of one join key. It always tracks their minimum and maximum, and also keeps
 * the values themselves while they are few and memory is granted.
 */
final class JoinKeyCollector implements CloseableResource {
  private static final int MOST_KEPT = 1 << 18;

  private final MemoryReservation memory;
  private long @Nullable [] values = new long[0];
  private int count;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  JoinKeyCollector(MemoryReservation memory) {
    this.memory = memory;
  }

  void add(LongVector keys) {
    long[] added = keys.values();
    long[] kept = roomFor(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        min = Math.min(min, added[row]);
        max = Math.max(max, added[row]);
        if (kept != null) {
          kept[count++] = added[row];
        }
      }
    }
  }

  /** The set of all values of an input that has ended, or nothing if there were none. */
  Optional<ApproximateKeySet> all() {
    if (min > max) {
      return Optional.empty();
    }
    return Optional.of(
        values == null
            ? ApproximateKeySet.range(min, max)
            : ApproximateKeySet.of(values, count, min, max));
  }

  /**
   * The range of values that an input sorted in this direction can have, given those seen so far.
   */
  Optional<ApproximateKeySet> onward(SortDirection direction) {
    if (min > max) {
      return Optional.empty();
    }
    return Optional.of(
        direction.descending()
            ? ApproximateKeySet.range(Long.MIN_VALUE, max)
            : ApproximateKeySet.range(min, Long.MAX_VALUE));
  }

  private long @Nullable [] roomFor(int more) {
    if (values != null && count + more > values.length) {
      int length = Math.min(MOST_KEPT, 2 * (count + more));
      if (count + more <= length && memory.tryResize((long) Long.BYTES * length)) {
        values = Arrays.copyOf(values, length);
      } else {
        close();
      }
    }
    return values;
  }

  @Override
  public void close() {
    values = null;
    memory.close();
  }
}
