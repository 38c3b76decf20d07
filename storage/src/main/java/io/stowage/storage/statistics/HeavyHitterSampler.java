package io.stowage.storage.statistics;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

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

  private static final int[] EVEN_ROWS = IntStream.range(0, CAPACITY / 2).map(i -> 2 * i).toArray();

  private final DataType type;
  private VectorBuilder values;
  private final SplittableRandom random = new SplittableRandom(0);
  private long meanGap = FIRST_GAP;
  private long untilNext;

  HeavyHitterSampler(DataType type) {
    this.type = type;
    this.values = VectorBuilder.of(type, 0);
  }

  /** Adds a vector without NULLs. */
  void add(Vector present) {
    if (meanGap == FIRST_GAP && values.size() == 0 && present.size() > CAPACITY * FIRST_GAP / 2) {
      meanGap *= 2;
    }
    while (untilNext < present.size()) {
      int[] rows =
          new int[(int) Math.min(CAPACITY - values.size(), 2 + 2L * present.size() / meanGap)];
      int count = 0;
      for (; count < rows.length && untilNext < present.size(); count++) {
        rows[count] = (int) untilNext;
        untilNext += 1 + (random.nextLong() & (2 * meanGap - 1));
      }
      keep(present, rows, count);
      if (values.size() == CAPACITY) {
        halve();
      }
    }
    untilNext -= present.size();
  }

  /** A value that is too long is kept as a NULL. */
  private void keep(Vector present, int[] rows, int count) {
    if (!(present instanceof TextVector)
        && !(present instanceof NumericVector all && all.mayHaveExceptions())) {
      values.appendRange(present.gather(rows, count, VectorArena.HEAP), 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      if ((present instanceof TextVector text && text.length(rows[i]) > LONGEST_TEXT)
          || (present instanceof NumericVector numbers && numbers.isExceptional(rows[i]))) {
        values.appendNull();
      } else {
        values.appendRow(present, rows[i]);
      }
    }
  }

  private void halve() {
    Vector all = values.build();
    values = VectorBuilder.of(type, CAPACITY);
    values.appendRows(all, EVEN_ROWS, 0, EVEN_ROWS.length);
    meanGap *= 2;
  }

  /** The heavy values among the {@code rows} that were added, heaviest first. */
  List<FieldStatistics.HeavyValue> heavy(long rows) {
    Vector sample = values.build();
    int[] hits = hitsAtFirstRows(sample);
    int threshold = Math.max(LEAST_HITS, sample.size() / HEAVY_SHARE);
    List<FieldStatistics.HeavyValue> heavy = new ArrayList<>();
    for (int row = 0; row < hits.length; row++) {
      if (hits[row] >= threshold) {
        Value value = sample.value(row, type);
        heavy.add(
            new FieldStatistics.HeavyValue(
                type.equalValuesMayDiffer() ? Value.canonical(value) : value,
                rows * hits[row] / sample.size()));
      }
    }
    heavy.sort(Comparator.comparingLong(FieldStatistics.HeavyValue::rows).reversed());
    return List.copyOf(heavy.subList(0, Math.min(heavy.size(), MAX_HEAVY)));
  }

  /** Counts each value at its first row. Values with equal 64-bit hashes are taken to be equal. */
  private static int[] hitsAtFirstRows(Vector sample) {
    long[] words = RowHashes.words(sample);
    int[] hits = new int[sample.size()];
    // An open-addressing hash table of rows plus one.
    short[] slots = new short[4 * CAPACITY];
    for (int row = 0; row < hits.length; row++) {
      if (!sample.isNull(row)) {
        int slot = (int) KeyHash.combine(0, words[row]) & (slots.length - 1);
        while (slots[slot] != 0 && words[slots[slot] - 1] != words[row]) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = slots[slot] == 0 ? (short) (row + 1) : slots[slot];
        hits[slots[slot] - 1]++;
      }
    }
    return hits;
  }
}
