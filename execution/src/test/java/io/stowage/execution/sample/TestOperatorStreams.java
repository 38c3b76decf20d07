package io.stowage.execution.sample;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorForms;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.type.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Rows into operators and out again, for tests that draw them from {@link RandomVectors}. */
public final class TestOperatorStreams {
  public static final long PLENTY = 1 << 30;

  private TestOperatorStreams() {}

  /** These rows in batches of random sizes and physical shapes. */
  public static BatchOperator source(
      RandomVectors samples, List<Column> columns, List<List<Value>> rows) {
    int largest = samples.pick(List.of(3, 40, 300));
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < rows.size(); from += batches.getLast().rows()) {
      int to = Math.min(rows.size(), from + 1 + samples.below(largest));
      batches.add(samples.batch(ColumnPositions.types(columns), rows.subList(from, to)));
    }
    return lending(columns, batches);
  }

  /** Returns coded copies in an arena's arrays, if its consumer allows that. */
  static BatchOperator lending(List<Column> columns, List<Batch> batches) {
    return new SingleInputOperator(BatchOperator.of(columns, batches)) {
      private final Random forms = new Random(batches.size());
      private VectorArena arena = VectorArena.HEAP;

      @Override
      public void allowReuse() {
        arena = VectorArena.reusing();
      }

      @Override
      public @Nullable Batch next() {
        arena.recycle();
        Batch batch = input.next();
        return batch != null && arena.lends() ? VectorForms.vary(batch, forms, arena) : batch;
      }
    };
  }

  /** As {@link #source}, in buckets of the first column, as an exchange returns rows. */
  public static BatchOperator inBuckets(
      RandomVectors samples, List<Column> columns, List<List<Value>> rows) {
    Deque<BatchOperator> buckets = new ArrayDeque<>();
    rows.stream()
        .collect(Collectors.groupingBy(row -> key(row.subList(0, 1)).toString().hashCode() % 3))
        .values()
        .forEach(bucket -> buckets.add(source(samples, columns, bucket)));
    return new SingleInputOperator(BatchOperator.of(columns, List.of())) {
      @Override
      public void allowReuse() {
        buckets.forEach(BatchOperator::allowReuse);
      }

      @Override
      public Optional<BucketCursor> inBuckets(List<Column> keys) {
        BucketCursor bounded =
            new BucketCursor() {
              @Override
              public long bucket() {
                return buckets.size();
              }

              @Override
              public long mostRows() {
                return rows.size();
              }

              @Override
              public long mostBytes() {
                return Batch.ofRows(types(), rows).expandedBytes();
              }
            };
        return Optional.of(samples.below(2) == 0 ? bounded : bounded.unbounded())
            .filter(_ -> keys.contains(columns.getFirst()));
      }

      @Override
      public @Nullable Batch next() {
        for (; !buckets.isEmpty(); buckets.removeFirst()) {
          Batch batch = buckets.getFirst().next();
          if (batch != null) {
            return batch;
          }
        }
        return null;
      }
    };
  }

  /** So many rows of BIGINTs, each column a function of the row's number. */
  public static BatchOperator series(List<Column> columns, int rows, LongUnaryOperator... values) {
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < rows; from += Batch.TARGET_ROWS) {
      long[] numbers = LongStream.range(from, Math.min(rows, from + Batch.TARGET_ROWS)).toArray();
      batches.add(
          Batch.of(
              numbers.length,
              Arrays.stream(values)
                  .map(value -> LongVector.of(Arrays.stream(numbers).map(value).toArray()))
                  .toList()));
    }
    return lending(columns, batches);
  }

  /** Reads and closes an operator, whose batches must be neither empty nor huge. */
  public static void drain(BatchOperator operator, Consumer<Batch> consumer) {
    try (operator) {
      for (Batch batch = operator.next(); batch != null; batch = operator.next()) {
        assertThat(batch.rows()).isBetween(1, 2 * Batch.TARGET_ROWS);
        consumer.accept(batch);
      }
      assertThat(operator.next()).isNull();
    }
  }

  /** Borrows the batches of about half of all operators, and keeps the others' until the end. */
  public static List<List<Value>> rows(BatchOperator operator) {
    boolean borrows = operator.columns().size() % 2 == 0;
    if (borrows) {
      operator.allowReuse();
    }
    List<Batch> batches = new ArrayList<>();
    drain(operator, batch -> batches.add(borrows ? batch.compact() : batch));
    List<List<Value>> rows = new ArrayList<>();
    batches.forEach(batch -> rows.addAll(batch.toRows(operator.types())));
    return rows;
  }

  public static <T> Map<T, Long> multiset(List<T> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  /** Values that are equal as lists exactly when they are as keys. */
  public static List<Value> key(List<Value> values) {
    return values.stream().map(Value::canonical).toList();
  }
}
