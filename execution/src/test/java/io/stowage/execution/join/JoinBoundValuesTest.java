package io.stowage.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JoinBoundValuesTest {
  private static final Column ID = new Column(1, "id", DataType.BIGINT);
  private static final int ROWS = 50_000;

  private final Batch rows = Batch.of(ROWS, LongVector.generate(ROWS, row -> row));

  @Test
  void valuesStayWithinWhatIsReservedForThem() {
    Expr text = repeated(40);
    List<Expr> bounds = List.of(text, ID, text);
    Batch values = Objects.requireNonNull(valuesOf(bounds));
    assertThat(values.column(1)).isSameAs(rows.column(0));
    assertThat(values.column(2)).isSameAs(values.column(0));
    assertThat(values.project(0).retainedBytes())
        .isLessThanOrEqualTo(ROWS * JoinBoundValues.bytesPerRow(bounds));
  }

  @Test
  void longerValuesAreNotKept() {
    assertThat(valuesOf(List.of(repeated(200))) == null).isTrue();
  }

  private @Nullable Batch valuesOf(List<Expr> bounds) {
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      return new JoinBoundValues(bounds, List.of(ID)).of(rows, scratch.context());
    }
  }

  private static Expr repeated(int times) {
    return FunctionCall.of(
        ScalarFunction.REPEAT,
        DataType.TEXT,
        FunctionCall.of(ScalarFunction.CAST, DataType.TEXT, ID),
        Literal.bigint(times));
  }
}
