package io.stowage.execution.task;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The keys of evenly spaced rows of a stream whose length is not known: every {@code stride}-th is
 * kept, and whenever that makes too many, the stride doubles and every other one is dropped.
 */
final class PartitionKeySampler {
  /** The sample is picked from at least this many times its size, which evens out its gaps. */
  private static final int SURPLUS = 2;

  /** The sample is thinned likewise when its values take this much memory. */
  private static final int MOST_BYTES = 4 << 20;

  private static final int BYTES_PER_VALUE = 64;

  /**
   * Longer text is truncated. The prefix is still a usable range bound, but such a key is not
   * recognized as a hot key.
   */
  private static final int LONGEST_TEXT = 256;

  private record SampledKey(List<Value> values, long bytes) {}

  private final int size;
  private final int[] positions;
  private final List<DataType> types;
  private List<SampledKey> kept = new ArrayList<>();
  private long stride = 1;
  private long seen;
  private long keptBytes;

  PartitionKeySampler(Stage.Sampling sampling, List<Column> columns) {
    this.size = sampling.rows();
    this.positions = ColumnPositions.positions(sampling.keys(), columns);
    this.types = ColumnPositions.types(sampling.keys());
  }

  void add(Batch batch) {
    if (size == 0) {
      return;
    }
    long end = seen + batch.rows();
    while (end / stride >= 2L * SURPLUS * size) {
      thin();
    }
    Batch keys = batch.project(positions);
    for (long row = kept.size() * stride; row < end; row = kept.size() * stride) {
      kept.add(valuesOf(keys, (int) (row - seen)));
      keptBytes += kept.getLast().bytes();
      if (keptBytes > MOST_BYTES) {
        thin();
      }
    }
    seen = end;
  }

  private void thin() {
    stride *= 2;
    kept = pick(Math.ceilDiv(kept.size(), 2), i -> 2 * i);
    keptBytes = 0;
    for (SampledKey key : kept) {
      keptBytes += key.bytes();
    }
  }

  private static Value prefixOf(TextVector text, int row, DataType type) {
    return type.isText()
        ? new Value.Text(Utf8Slice.at(text, row).take(LONGEST_TEXT).toString())
        : Value.Binary.of(
            text.bytes(),
            text.start(row),
            text.start(row) + Math.min(text.length(row), LONGEST_TEXT));
  }

  private SampledKey valuesOf(Batch keys, int row) {
    Value[] values = new Value[keys.width()];
    long bytes = (long) BYTES_PER_VALUE * values.length;
    for (int c = 0; c < values.length; c++) {
      Vector key = keys.column(c);
      values[c] =
          key instanceof TextVector text && !text.isNull(row)
              ? prefixOf(text, row, types.get(c))
              : key.value(row, types.get(c));
      bytes += key instanceof LongVector ? 0 : 2L * Value.characters(values[c]);
    }
    return new SampledKey(List.of(values), bytes);
  }

  List<List<Value>> keys() {
    int count = Math.min(size, kept.size());
    return pick(count, i -> (int) ((2L * i + 1) * kept.size() / (2L * count))).stream()
        .map(SampledKey::values)
        .toList();
  }

  private List<SampledKey> pick(int count, IntUnaryOperator index) {
    List<SampledKey> picked = new ArrayList<>(2 * count);
    for (int i = 0; i < count; i++) {
      picked.add(kept.get(index.applyAsInt(i)));
    }
    return picked;
  }
}
