package io.stowage.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.aggregate.HashAggregateOperator;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.execution.sort.TopNOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.TopN;
import io.stowage.model.type.DataType;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What an operator keeps alive must be about what it has reserved. */
class KeptBatchesTest {
  private static final Column KEY = TestRowSet.column(0, DataType.BIGINT);
  private static final Column TEXT = TestRowSet.column(1, DataType.TEXT);
  private static final List<Column> COLUMNS = List.of(KEY, TEXT);

  /** The text of each batch that {@link #outputOfJoin} has returned. */
  private final List<WeakReference<byte[]>> hashTables = new ArrayList<>();

  private int mostAlive;

  @Test
  void anAggregationDoesNotKeepTheHashTablesOfAJoinAlive() {
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      AggregateCall longest =
          new AggregateCall(
              TestRowSet.column(2, DataType.TEXT),
              AggregateFunction.MAX,
              Optional.of(TEXT),
              Optional.empty());
      TestOperatorStreams.drain(
          new HashAggregateOperator(
              scratch.context(),
              new HashAggregate(Aggregate.of(List.of(KEY), List.of(longest))),
              outputOfJoin(1000, 12)),
          _ -> {});
    }
    assertThat(mostAlive).isLessThanOrEqualTo(3);
  }

  @Test
  void neitherDoesAnOutputThatWaitsForAnIdleCore() {
    IdleCoreLender idle =
        new IdleCoreLender() {
          @Override
          public int count() {
            return 1;
          }

          @Override
          public void offer(Runnable work) {}
        };
    AsyncTaskOutputWriter.drain(outputOfJoin(8000, 24), idle, _ -> {});
    assertThat(mostAlive).isLessThanOrEqualTo(3);
  }

  @Test
  void theFirstRowsSpillIfTheyAreWiderThanLaterOnes() {
    int wide = 300;
    List<Batch> batches = new ArrayList<>();
    for (int row = 0; row < wide; row++) {
      batches.add(Batch.of(1, LongVector.of(row), texts(1, 50_000)));
    }
    batches.add(Batch.of(1000, LongVector.generate(1000, row -> wide + row), texts(1000, 1)));
    try (TestTaskContext scratch = new TestTaskContext(2 << 20)) {
      TestOperatorStreams.drain(
          new TopNOperator(
              scratch.context(),
              new TopN(List.of(SortKey.ascending(KEY)), 500),
              BatchOperator.of(COLUMNS, batches)),
          _ -> {});

      // To a run, then among the rows that are kept, and then to a run again.
      assertThat(scratch.context().counters().spilledBytes()).isGreaterThan(5L * wide * 50_000 / 2);
    }
  }

  /** Batches that each select short rows from a table of their own, which has a long one too. */
  private BatchOperator outputOfJoin(int rows, int batches) {
    List<Batch> placeholders =
        Collections.nCopies(batches, Batch.allNull(ColumnPositions.types(COLUMNS), 1));
    return new FilterOperator(
        _ -> {
          System.gc();
          mostAlive =
              Math.max(
                  mostAlive, (int) hashTables.stream().filter(it -> !it.refersTo(null)).count());
          TextVector text = (TextVector) Vector.concat(List.of(texts(1, 1), texts(1, 2 << 20)));
          hashTables.add(new WeakReference<>(text.bytes()));
          return Batch.of(2, LongVector.of(0, 1), text).select(new int[rows], rows);
        },
        BatchOperator.of(COLUMNS, placeholders));
  }

  /** Texts that do not compress. */
  private static TextVector texts(int rows, int length) {
    TextVectorBuilder texts = new TextVectorBuilder(rows);
    Random random = new Random(length);
    byte[] bytes = new byte[length];
    for (int row = 0; row < rows; row++) {
      for (int at = 0; at < length; at++) {
        bytes[at] = (byte) ('!' + random.nextInt(90));
      }
      texts.extend(bytes, 0, length);
      texts.endRow();
    }
    return texts.build();
  }
}
