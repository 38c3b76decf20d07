package io.stowage.columns.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorForms;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RandomExpressionTest {
  @Example
  void aNullConjunctOfACaseDoesNotHideTheNextOnesError() {
    computesAndFailsAsTheReferenceDoes(-187434, true);
  }

  @Example
  void anAbsoluteValueIsNotTakenForAProductThatVanishes() {
    computesAndFailsAsTheReferenceDoes(10674726, false);
  }

  @Property(tries = 500)
  void datesThatLieCloseTogetherGiveWhatEachWouldAlone(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<Column> date = List.of(new Column(0, "d", DataType.DATE));
    List<DataType> types = List.of(DataType.DATE);
    Expr text =
        FunctionCall.of(
            ScalarFunction.COALESCE,
            DataType.TEXT,
            FunctionCall.of(ScalarFunction.CAST, DataType.TEXT, date.getFirst()),
            new Literal(new Value.Text("never"), DataType.TEXT));
    CompiledProjection projection = CompiledProjection.compile(List.of(text), date);
    for (int round = 0; round < 6; round++) {
      int first = samples.below(6) - 3;
      int days = 1 + samples.below(40);
      List<List<Value>> rows =
          Stream.generate(
                  () ->
                      List.of(
                          samples.below(9) == 0
                              ? Value.NULL
                              : new Value.Whole(first + samples.below(days))))
              .limit(1 + samples.below(60))
              .toList();
      assertThat(projection.apply(samples.batch(types, rows)).toRows(List.of(DataType.TEXT)))
          .isEqualTo(
              rows.stream()
                  .map(
                      row ->
                          List.<Value>of(
                              new Value.Text(
                                  row.getFirst() instanceof Value.Whole(long day)
                                      ? LocalDate.ofEpochDay(day).toString()
                                      : "never")))
                  .toList());
    }
  }

  @Property(tries = 4000)
  void computesAndFailsAsTheReferenceDoes(@ForAll long seed, @ForAll boolean predicate) {
    RandomVectors samples = new RandomVectors(seed);
    RandomExpressionGenerator expressions = new RandomExpressionGenerator(samples);
    List<DataType> types = expressions.columns.stream().map(Column::type).toList();
    Expr expr = expressions.of(predicate ? DataType.BOOLEAN : expressions.anyType(), 4);
    CompiledProjection projection = CompiledProjection.compile(List.of(expr), expressions.columns);

    VectorArena arena = VectorArena.reusing();
    for (int round = 0; round < 2; round++) {
      arena.recycle();
      List<List<Value>> valid = new ArrayList<>();
      List<Value> expected = new ArrayList<>();
      for (List<Value> row : samples.rows(types, 24)) {
        try {
          expected.add(new ReferenceExpressionEvaluator(row).evaluate(expr));
          valid.add(row);
        } catch (StowageException _) {
          assertThatThrownBy(() -> projection.apply(Batch.ofRows(types, List.of(row))), "%s", expr)
              .isInstanceOfSatisfying(
                  StowageException.class,
                  error -> assertThat(error.state()).isIn(errors(expr, row).toList()));
        }
      }
      Batch batch = samples.batch(types, valid);
      batch = seed % 2 == 0 ? batch : VectorForms.vary(batch, new Random(seed), arena);
      Batch result = projection.apply(batch);
      assertThat(result.toRows(List.of(expr.type())).stream().map(List::getFirst).toList())
          .as("%s", expr)
          .isEqualTo(expected);
      assertThat(result.column(0)).isNotInstanceOf(Int128Vector.class);
      if (predicate) {
        int[] rows = new int[valid.size()];
        int count = CompiledFilter.compile(expr, expressions.columns).select(batch, rows);
        assertThat(Arrays.copyOf(rows, count))
            .as("%s", expr)
            .isEqualTo(
                IntStream.range(0, rows.length)
                    .filter(row -> expected.get(row).equals(Value.TRUE))
                    .toArray());
      }
    }
  }

  /**
   * The errors that a row can cause. Where two operands both fail, SQL does not say which does
   * first.
   */
  private static Stream<SqlState> errors(Expr expr, List<Value> row) {
    try {
      var _ = new ReferenceExpressionEvaluator(row).evaluate(expr);
      return Stream.empty();
    } catch (StowageException error) {
      return Stream.concat(
          Stream.of(error.state()),
          ((FunctionCall) expr).arguments().stream().flatMap(argument -> errors(argument, row)));
    }
  }
}
