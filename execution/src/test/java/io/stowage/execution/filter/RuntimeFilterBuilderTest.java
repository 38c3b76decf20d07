package io.stowage.execution.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RuntimeFilterBuilderTest {
  @Test
  void readingAheadLeavesTheJoinsBatchIntact() {
    Column key = new Column(0, "a", DataType.BIGINT);
    try (TestTaskContext task = new TestTaskContext(TestOperatorStreams.PLENTY);
        RuntimeFilterBuilder builder =
            RuntimeFilterBuilder.ofSorted(
                task.context(),
                joinOn(key, new Column(1, "b", DataType.BIGINT)),
                JoinSide.LEFT,
                TestOperatorStreams.series(List.of(key), 3 * Batch.TARGET_ROWS, row -> row))) {
      builder.allowReuse();
      Batch first = Objects.requireNonNull(builder.next());

      assertThat(builder.buildFiltersFromSorted(SortDirection.ASC, false)).hasSize(1);
      assertThat(((LongVector) first.column(0)).get(7)).isEqualTo(7);
    }
  }

  @Test
  void numericKeysPassAtAnyScale() {
    Column key = new Column(0, "a", NumericType.PLAIN);
    Column other = new Column(1, "b", NumericType.PLAIN);
    try (TestTaskContext task = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      RuntimeFilterBuilder builder =
          new RuntimeFilterBuilder(
              task.context(), joinOn(key, other), JoinSide.LEFT, numbers(key, "-1.5", "7"));
      assertThat(TestOperatorStreams.rows(builder)).hasSize(2);
      BatchOperator probe = numbers(other, "-1.50", "3", "7.000", "NaN", "1" + "0".repeat(50));

      assertThat(TestOperatorStreams.rows(builder.buildFilters().getFirst().over(probe)))
          .isEqualTo(TestOperatorStreams.rows(numbers(other, "-1.50", "7.000")));
    }
  }

  private static Join joinOn(Column left, Column right) {
    return new Join(
        JoinKind.INNER, List.of(new Join.Key(left, right, false)), Expr.and(List.of()), List.of());
  }

  private static BatchOperator numbers(Column column, String... texts) {
    List<List<Value>> rows =
        Stream.of(texts).map(text -> List.of(NumericVector.parseException(text))).toList();
    return BatchOperator.of(List.of(column), List.of(Batch.ofRows(List.of(column.type()), rows)));
  }
}
