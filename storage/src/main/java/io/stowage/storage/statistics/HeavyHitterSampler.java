package io.stowage.storage.statistics;

import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Finds a field's most frequent values from a sample of bounded size. Rows are sampled at random
 * gaps, which double whenever the sample fills up.
 */
final class HeavyHitterSampler {
  private static final int CAPACITY = 256;
  private static final int FIRST_GAP = 16;
  private static final int MAX_HEAVY = 4;

  /**
   * A value is heavy if at least one sampled row in this many has it, and at least {@link
   * #LEAST_HITS} rows do.
   */
  private static final int HEAVY_SHARE = 20;

  private static final int LEAST_HITS = 4;
  private static final int LONGEST_TEXT = 128;

  private final DataType type;
  private final List<Value> values = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long meanGap = FIRST_GAP;
  private long untilNext;

  HeavyHitterSampler(DataType type) {
    this.type = type;
  }

  /** Adds a vector without NULLs. */
  void add(Vector present) {
    for (; untilNext < present.size(); untilNext += random.nextLong(1, 2 * meanGap)) {
      int row = (int) untilNext;
      boolean tooLong =
          (present instanceof TextVector text && text.length(row) > LONGEST_TEXT)
              || (present instanceof NumericVector numbers && numbers.isExceptional(row));
      Value value = tooLong ? Value.NULL : present.value(row, type);
      values.add(type.equalValuesMayDiffer() ? Value.canonical(value) : value);
      if (values.size() == CAPACITY) {
        halve();
      }
    }
    untilNext -= present.size();
  }

  private void halve() {
    for (int i = 0; i < CAPACITY / 2; i++) {
      values.set(i, values.get(2 * i));
    }
    values.subList(CAPACITY / 2, CAPACITY).clear();
    meanGap *= 2;
  }

  /** The heavy values among the {@code rows} that were added, heaviest first. */
  List<FieldStatistics.HeavyValue> heavy(long rows) {
    Map<Value, Integer> hits = new LinkedHashMap<>();
    values.forEach(value -> hits.merge(value, 1, Integer::sum));
    hits.remove(Value.NULL);
    int threshold = Math.max(LEAST_HITS, values.size() / HEAVY_SHARE);
    return hits.entrySet().stream()
        .filter(hit -> hit.getValue() >= threshold)
        .sorted(Map.Entry.<Value, Integer>comparingByValue().reversed())
        .limit(MAX_HEAVY)
        .map(
            hit ->
                new FieldStatistics.HeavyValue(hit.getKey(), rows * hit.getValue() / values.size()))
        .toList();
  }
}
