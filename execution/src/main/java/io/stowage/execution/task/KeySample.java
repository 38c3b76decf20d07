package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Columns;
import io.stowage.model.expr.Column;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The keys of evenly spaced rows of a stream whose length is not known: every {@code stride}-th is
 * kept, and whenever that makes too many, the stride doubles and every other one is dropped.
 */
final class KeySample {
  /** The sample is picked from at least this many times its size, which evens out its gaps. */
  private static final int SURPLUS = 2;

  private final int size;
  private final int[] positions;
  private final List<DataType> types;
  private List<List<Value>> kept = new ArrayList<>();
  private long stride = 1;
  private long seen;

  KeySample(Stage.Sampling sampling, List<Column> columns) {
    this.size = sampling.rows();
    this.positions = Columns.positions(sampling.keys(), columns);
    this.types = Columns.types(sampling.keys());
  }

  void add(Batch batch) {
    if (size == 0) {
      return;
    }
    long end = seen + batch.rows();
    while (end / stride >= 2L * SURPLUS * size) {
      stride *= 2;
      kept = pick(Math.ceilDiv(kept.size(), 2), i -> 2 * i);
    }
    Batch keys = batch.project(positions);
    for (long row = kept.size() * stride; row < end; row += stride) {
      kept.add(keys.row((int) (row - seen), types));
    }
    seen = end;
  }

  List<List<Value>> keys() {
    int count = Math.min(size, kept.size());
    return pick(count, i -> (int) ((2L * i + 1) * kept.size() / (2L * count)));
  }

  private List<List<Value>> pick(int count, IntUnaryOperator index) {
    return IntStream.range(0, count)
        .map(index)
        .mapToObj(kept::get)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
