package io.stowage.columns.expression;

import static io.stowage.model.expr.Literal.bigint;
import static io.stowage.model.expr.Literal.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExpressionMemoryLimitsTest {
  private static final Column N = new Column(1, "n", DataType.BIGINT);
  private static final Expr REPEATED = textCall(ScalarFunction.REPEAT, text("x"), N);

  /** Narrow rows, then wide ones, and then narrow ones again. */
  private static final LongVector LENGTHS =
      LongVector.generate(Batch.TARGET_ROWS, row -> row / 50 == 20 ? 1_000_000 + row : row % 10);

  private static final Batch INPUT = Batch.of(LENGTHS.size(), LENGTHS);

  @Test
  void aProjectionTakesFewerRowsWhileTheyAreWide() {
    CompiledProjection projection = CompiledProjection.compile(List.of(N, REPEATED), List.of(N));
    int steps = 0;
    for (int from = 0; from < INPUT.rows(); steps++) {
      Batch results = projection.apply(INPUT, from);
      TextVector texts = (TextVector) results.column(1);
      assertThat(texts.totalLength()).isLessThanOrEqualTo(4 << 20);
      for (int row = 0; row < results.rows(); row++, from++) {
        assertThat((long) texts.length(row))
            .isEqualTo(LENGTHS.values()[from])
            .isEqualTo(((LongVector) results.column(0)).values()[row]);
      }
    }
    assertThat(steps).isBetween(13, 50);
  }

  @Test
  void aFilterGivesTheSameRowsInSteps() {
    Expr length = FunctionCall.of(ScalarFunction.LENGTH, DataType.BIGINT, REPEATED);
    Expr predicate =
        FunctionCall.predicate(
            ScalarFunction.AND,
            FunctionCall.predicate(ScalarFunction.GREATER, N, bigint(2)),
            FunctionCall.predicate(ScalarFunction.LESS, length, bigint(1_001_020)));
    int[] rows = IntStream.range(0, INPUT.rows()).filter(row -> row % 3 > 0).toArray();
    int[] expected =
        Arrays.stream(rows)
            .filter(row -> LENGTHS.values()[row] > 2 && LENGTHS.values()[row] < 1_001_020)
            .toArray();
    int[] passed = new int[INPUT.rows() + Byte.SIZE];
    int count =
        CompiledFilter.compile(predicate, List.of(N)).select(INPUT, rows, rows.length, passed);
    assertThat(Arrays.copyOf(passed, count)).isEqualTo(expected);
  }

  @Test
  void aValueMayHaveTheLargestSizeAndNoMore() {
    assertThat(
            ((TextVector) evaluate(REPEATED, RowSizeAndCancellationGuard.MAX_ROW_BYTES).column(0))
                .length(0))
        .isEqualTo(RowSizeAndCancellationGuard.MAX_ROW_BYTES);
    assertRefused(REPEATED, RowSizeAndCancellationGuard.MAX_ROW_BYTES + 1);
    assertRefused(REPEATED, Long.MAX_VALUE);
    assertRefused(textCall(ScalarFunction.REPLACE, REPEATED, text("x"), REPEATED), 50_000);
    assertRefused(
        textCall(ScalarFunction.REGEXP_REPLACE, REPEATED, text("x"), REPEATED, text("g")), 50_000);
  }

  @Test
  void aRegularExpressionIsSizedBeforeItIsCompiled() {
    assertRefused(matches("((a{999}){999}){999}"), 1);
    assertRefused(matches("((a{999}[)(]\\)){999}?){999}"), 1);
    assertThat(evaluate(matches("[{(]{999}\\x{999}a{999}"), 1).rows()).isOne();
  }

  @Test
  void aSingleSlowRowCanBeCancelled() {
    List<Expr> slow =
        List.of(
            matches("(x?){100}y"),
            FunctionCall.predicate(
                ScalarFunction.LIKE, REPEATED, text("%" + "x_".repeat(4000) + "y%"), text("")),
            FunctionCall.of(
                ScalarFunction.STRPOS,
                DataType.BIGINT,
                REPEATED,
                text("x".repeat(1_000_000) + "yx")),
            textCall(ScalarFunction.TRANSLATE, REPEATED, text("y".repeat(1_000_000)), text("z")));
    for (Expr expr : slow) {
      AtomicInteger checks = new AtomicInteger();
      Runnable cancelLater =
          () -> {
            if (checks.incrementAndGet() > 100) {
              throw new StowageException(SqlState.QUERY_CANCELED, "cancelled");
            }
          };
      assertThatExceptionOfType(StowageException.class)
          .isThrownBy(
              () ->
                  new RowSizeAndCancellationGuard(
                          RowSizeAndCancellationGuard.MAX_ROW_BYTES, cancelLater)
                      .apply(() -> evaluate(expr, 4_000_000)))
          .withMessage("cancelled");
    }
  }

  private static Expr matches(String pattern) {
    return FunctionCall.predicate(ScalarFunction.REGEXP_LIKE, REPEATED, text(pattern), text(""));
  }

  private static Expr textCall(ScalarFunction function, Expr... arguments) {
    return FunctionCall.of(function, DataType.TEXT, arguments);
  }

  private static Batch evaluate(Expr expr, long n) {
    return CompiledProjection.compile(List.of(expr), List.of(N))
        .apply(Batch.of(1, LongVector.of(n)));
  }

  private static void assertRefused(Expr expr, long n) {
    assertThatExceptionOfType(StowageException.class)
        .isThrownBy(() -> evaluate(expr, n))
        .matches(error -> error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
