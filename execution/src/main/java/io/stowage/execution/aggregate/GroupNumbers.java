package io.stowage.execution.aggregate;

import io.stowage.columns.vector.NumericVector;
import io.stowage.model.type.Value;
import java.util.Arrays;

/** A NUMERIC as an object, for those few groups whose state does not fit their cells. */
final class GroupNumbers {
  private Value[] numbers = new Value[0];
  private long objectBytes;

  /** Whether every group has NULL, as it has at first. */
  boolean isEmpty() {
    return objectBytes == 0;
  }

  Value get(int group) {
    return group < numbers.length ? numbers[group] : Value.NULL;
  }

  void set(int group, Value number) {
    int known = numbers.length;
    if (group >= known) {
      numbers = Arrays.copyOf(numbers, AggregateAccumulator.grown(known, group + 1));
      Arrays.fill(numbers, known, numbers.length, Value.NULL);
    }
    objectBytes += NumericVector.heapBytes(number) - NumericVector.heapBytes(numbers[group]);
    numbers[group] = number;
  }

  void reset(int from, int to) {
    for (int group = from; !isEmpty() && group < Math.min(to, numbers.length); group++) {
      set(group, Value.NULL);
    }
  }

  long bytes() {
    return (long) Integer.BYTES * numbers.length + objectBytes;
  }
}
