package io.stowage.bench.kernels;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sort.SortOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Sort;
import io.stowage.model.type.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sensor readings for the operators that use order: ten to a shipment, shuffled or sorted. */
final class SensorSampleBatches {
  static final int ROWS = 1 << 21;
  static final Column SHIPMENT = new Column(0, "shipment", DataType.BIGINT);
  static final Column AT = new Column(1, "at", DataType.TIMESTAMP);
  static final Column WEIGHT = new Column(2, "weight", DataType.DOUBLE);
  static final Column DEPOT = new Column(3, "depot", DataType.INTEGER);
  static final Column LABEL = new Column(4, "label", DataType.TEXT);
  static final List<Column> COLUMNS = List.of(SHIPMENT, AT, WEIGHT, DEPOT, LABEL);
  static final long AMPLE_MEMORY = 1 << 30;

  private static final long MICROS_PER_YEAR = Duration.ofDays(365).toSeconds() * 1_000_000;

  private final List<Batch> batches;

  private SensorSampleBatches(List<Batch> batches) {
    this.batches = batches;
  }

  static SensorSampleBatches shuffled() {
    SplittableRandom random = new SplittableRandom(1);
    return new SensorSampleBatches(
        Stream.generate(() -> batch(random)).limit(ROWS / Batch.TARGET_ROWS).toList());
  }

  static List<SortKey> by(Column... columns) {
    return Stream.of(columns).map(SortKey::ascending).toList();
  }

  /** Runs an operator with this much memory, gathering all that it returns, and counts its rows. */
  static long run(long memory, Function<TaskContext, BatchOperator> operator) {
    try (TaskContext context = context(memory);
        BatchOperator rows = operator.apply(context)) {
      long count = 0;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        count += batch.columns().getLast().size();
      }
      return count;
    }
  }

  SensorSampleBatches sorted(Column... columns) {
    List<Batch> sorted = new ArrayList<>();
    try (TaskContext context = context(AMPLE_MEMORY);
        BatchOperator rows = SortOperator.of(context, new Sort(by(columns), 0), rows())) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        sorted.add(batch.compact());
      }
    }
    return new SensorSampleBatches(sorted);
  }

  /** Splits the rows into {@code count} parts of equal length. */
  List<SensorSampleBatches> cut(int count) {
    int size = batches.size();
    return IntStream.range(0, count)
        .mapToObj(
            i -> new SensorSampleBatches(batches.subList(size * i / count, size * (i + 1) / count)))
        .toList();
  }

  BatchOperator rows() {
    return BatchOperator.of(COLUMNS, batches);
  }

  private static TaskContext context(long memory) {
    return new TaskContext(new MemoryPool(memory), Path.of(System.getProperty("java.io.tmpdir")));
  }

  private static Batch batch(SplittableRandom random) {
    int rows = Batch.TARGET_ROWS;
    TextVectorBuilder labels = new TextVectorBuilder(rows);
    random.ints(rows, 0, 1_000_000_000).forEach(number -> labels.append("parcel-" + number));
    return Batch.of(
        rows,
        LongVector.of(random.longs(rows, 0, ROWS / 10).toArray()),
        LongVector.of(random.longs(rows, 0, MICROS_PER_YEAR).toArray()),
        DoubleVector.of(random.doubles(rows, 0, 1000).toArray()),
        LongVector.of(random.longs(rows, 0, 500).toArray()),
        labels.build().compact());
  }
}
