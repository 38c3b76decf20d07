package io.stowage.execution.filter;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of one join key. It always tracks their minimum and maximum, and also keeps
 * the values themselves while they are few and memory is granted.
 */
final class JoinKeyCollector implements CloseableResource {
  private static final int MOST_KEPT = 1 << 18;

  private final MemoryReservation memory;
  private @Nullable List<LongVector> values = new ArrayList<>();
  private long count;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  JoinKeyCollector(MemoryReservation memory) {
    this.memory = memory;
  }

  void add(LongVector keys) {
    boolean[] nulls = keys.nulls();
    int size = keys.size();
    if (size == 0 || (nulls != null && NullMasks.areAll(nulls, size))) {
      return;
    }
    if (keys.min() < min || keys.max() > max) {
      LongVector tight = keys.tight();
      min = Math.min(min, tight.min());
      max = Math.max(max, tight.max());
    }
    count += size;
    if (values != null) {
      LongVector kept = count <= MOST_KEPT ? keys.compact() : null;
      if (kept != null && memory.tryGrow(kept.retainedBytes())) {
        values.add(kept);
      } else {
        close();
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
            : ApproximateKeySet.of(values, min, max));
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

  @Override
  public void close() {
    values = null;
    memory.close();
  }
}
