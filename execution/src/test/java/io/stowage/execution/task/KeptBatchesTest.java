package io.stowage.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.execution.aggregate.HashAggregateOperator;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.type.DataType;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
          TextVector text = shortAndLongText();
          hashTables.add(new WeakReference<>(text.bytes()));
          return Batch.of(2, LongVector.of(0, 1), text).select(new int[rows], rows);
        },
        BatchOperator.of(COLUMNS, placeholders));
  }

  private static TextVector shortAndLongText() {
    TextVectorBuilder texts = new TextVectorBuilder(2);
    for (int length : new int[] {1, 2 << 20}) {
      texts.extend(new byte[length], 0, length);
      texts.endRow();
    }
    return texts.build();
  }
}
