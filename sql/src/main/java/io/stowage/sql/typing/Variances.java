package io.stowage.sql.typing;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.AggregateFunctionResolver.Accumulator;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Variances and standard deviations. They are DOUBLEs, since no DECIMAL has both the whole digits
 * and the places that they can need. But a query that rounds or casts one of exact numbers says
 * which it needs, and gets PostgreSQL's. So these are planned both ways, as {@code CASE WHEN TRUE
 * THEN quick ELSE text::float8 END}, and only the way that is used is computed.
 */
public final class Variances {
  private Variances() {}

  static Expr of(FunctionArguments a, Accumulator into) {
    boolean isSample = !a.function().endsWith("_pop");
    boolean isRoot = a.function().startsWith("stddev");
    boolean isWide = a.get(0).is(DataType.Kind.DECIMAL) || a.get(0).is(DataType.Kind.BIGINT);
    int places = isWide ? Math.min(a.decimal(0).type().scale(), DataType.MAX_PRECISION - 1) : 0;
    Optional<Expr> values = Optional.of(isWide ? units(a.decimal(0), places) : a.real(0));
    Expr ofUnits =
        into.add(
            isSample ? AggregateFunction.VAR_SAMP : AggregateFunction.VAR_POP,
            values,
            DataType.DOUBLE);
    Expr variance =
        places == 0
            ? ofUnits
            : ArithmeticOperatorResolver.numbers(
                ScalarFunction.DIVIDE,
                ofUnits,
                LiteralTyping.real(Double.parseDouble("1e" + 2 * places)));
    Expr quick =
        isRoot ? FunctionCall.of(ScalarFunction.SQRT, DataType.DOUBLE, variance) : variance;
    if (!a.areExact()) {
      return quick;
    }
    Expr count = into.count(values);
    Expr lost = Literal.bigint(isSample ? 1 : 0);
    Expr text =
        FunctionCall.of(
            isRoot ? ScalarFunction.STDDEV_TEXT : ScalarFunction.VARIANCE_TEXT,
            DataType.TEXT,
            into.add(AggregateFunction.VARIANCE_NUMERATOR, values, DataType.TEXT),
            count,
            ConditionalFunctionResolver.when(
                FunctionCall.predicate(ScalarFunction.GREATER, count, lost),
                ArithmeticOperatorResolver.numbers(ScalarFunction.SUBTRACT, count, lost)),
            LiteralTyping.integer(places),
            LiteralTyping.integer(TypeDetail.fewestPlaces(a.get(0))));
    return bothWays(quick, text);
  }

  /** PostgreSQL's text of the term, if it is planned both ways. */
  static Optional<Expr> exactText(BoundExpression term) {
    // A query's own CASE of this form is a DOUBLE in PostgreSQL too.
    return term instanceof BoundExpression.Typed(FunctionCall choice, TypeDetail detail)
            && detail == TypeDetail.Simple.APPROXIMATE_NUMERIC
            && choice.function() == ScalarFunction.CASE
            && choice.argument(0).equals(Literal.TRUE)
            && choice.arguments().getLast() instanceof FunctionCall cast
            && cast.function() == ScalarFunction.CAST
            && cast.argument(0).type().equals(DataType.TEXT)
        ? Optional.of(cast.argument(0))
        : Optional.empty();
  }

  /** As {@link BoundExpression#map}, where each way of a variance is a part of its own. */
  public static BoundExpression mapWays(BoundExpression term, UnaryOperator<Expr> change) {
    return term.map(
        part ->
            exactText(term)
                .map(
                    text ->
                        bothWays(
                            change.apply(((FunctionCall) part).argument(1)), change.apply(text)))
                .orElseGet(() -> change.apply(part)));
  }

  /** What {@link #mapWays} changes. */
  public static List<Expr> ways(BoundExpression term) {
    return exactText(term)
        .map(text -> List.of(((FunctionCall) term.value()).argument(1), text))
        .orElseGet(term::parts);
  }

  private static Expr bothWays(Expr quick, Expr text) {
    return FunctionCall.of(
        ScalarFunction.CASE,
        DataType.DOUBLE,
        Literal.TRUE,
        quick,
        FunctionCall.of(ScalarFunction.CAST, DataType.DOUBLE, text));
  }

  /** A DOUBLE would round the values, so they are counted in units of their last place. */
  private static Expr units(Expr decimal, int places) {
    return places == 0
        ? decimal
        : FunctionCall.of(
            ScalarFunction.MULTIPLY,
            DataType.decimal(decimal.type().precision(), 0),
            decimal,
            new Literal(
                new Value.Exact(BigDecimal.TEN.pow(places)), DataType.decimal(places + 1, 0)));
  }
}
