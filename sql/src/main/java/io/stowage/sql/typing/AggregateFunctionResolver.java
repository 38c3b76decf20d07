package io.stowage.sql.typing;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.sql.lexer.SqlToken;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Resolves SQL's aggregate functions, and expresses them through the few that the engine computes.
 * For example, {@code avg} is a sum divided by a count.
 */
public final class AggregateFunctionResolver {

  private static final Set<String> NAMES =
      SqlToken.words(
          "count sum avg min max bool_and every bool_or any_value variance var_samp var_pop stddev"
              + " approx_count_distinct"
              + " stddev_samp stddev_pop bit_and bit_or corr covar_pop covar_samp");

  private static final Map<String, AggregateFunction> OF_PAIRS =
      Map.of(
          "corr",
          AggregateFunction.CORR,
          "covar_pop",
          AggregateFunction.COVAR_POP,
          "covar_samp",
          AggregateFunction.COVAR_SAMP);
  private static final Set<String> ORDERED =
      SqlToken.words("percentile_cont percentile_disc median mode");

  /** Where the engine's aggregates are computed: over a group, or over a window's frame. */
  @FunctionalInterface
  public interface Accumulator {
    Expr add(AggregateFunction function, Optional<Expr> argument, DataType type);

    default Expr count(Optional<Expr> argument) {
      return add(AggregateFunction.COUNT, argument, DataType.BIGINT);
    }

    default Expr sum(Expr number) {
      DataType type = number.type();
      if (type.equals(DataType.REAL)) {
        return TypeCoercion.to(sum(TypeCoercion.to(number, DataType.DOUBLE)), type);
      }
      DataType widened =
          switch (type.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case BIGINT, DECIMAL -> NumericType.PLAIN;
            default -> type.heldAs();
          };
      return add(AggregateFunction.SUM, Optional.of(number), widened);
    }

    default Expr min(Expr value) {
      boolean truth = value.type().kind() == Kind.BOOLEAN;
      return add(
          truth ? AggregateFunction.BOOL_AND : AggregateFunction.MIN,
          Optional.of(value),
          value.type());
    }

    default Expr max(Expr value) {
      boolean truth = value.type().kind() == Kind.BOOLEAN;
      return add(
          truth ? AggregateFunction.BOOL_OR : AggregateFunction.MAX,
          Optional.of(value),
          value.type());
    }
  }

  private AggregateFunctionResolver() {}

  public static boolean exists(String name) {
    return NAMES.contains(name) || CollectingAggregates.exists(name) || isOrdered(name);
  }

  /** Whether it picks from a group's sorted values, which {@link #apply} cannot do. */
  public static boolean isOrdered(String name) {
    return ORDERED.contains(name);
  }

  public static BoundExpression apply(
      String name, List<BoundExpression> arguments, Accumulator into) {
    return apply(name, arguments, into, false);
  }

  private static BoundExpression apply(
      String name, List<BoundExpression> arguments, Accumulator into, boolean isDistinct) {
    if (CollectingAggregates.exists(name)) {
      return BoundExpression.of(
          CollectingAggregates.apply(new FunctionArguments(name, arguments), into, isDistinct));
    }
    if (OF_PAIRS.containsKey(name)) {
      return BoundExpression.of(
          ofPairs(new FunctionArguments(name, arguments).requireSize(2, 2), into));
    }
    FunctionArguments a =
        new FunctionArguments(name, arguments).requireSize(name.equals("count") ? 0 : 1, 1);
    if (a.size() == 0) {
      return BoundExpression.of(into.count(Optional.empty()));
    }
    if (isTotalOfIntervals(a)) {
      return BoundExpression.of(Intervals.total(a, into, false));
    }
    if (name.equals("min") || name.equals("max")) {
      JsonFunctionSignatures.refuseAsText(name, a.get(0));
    }

    Expr result =
        switch (name) {
          case "count" -> into.count(Optional.of(a.get(0).value()));
          case "approx_count_distinct" -> estimatedCount(a.get(0), into);
          case "sum" -> into.sum(a.number(0));
          case "avg" -> average(a.areExact() ? a.number(0) : a.real(0), into);
          case "min", "any_value" -> extreme(a.get(0), into::min);
          case "max" -> extreme(a.get(0), into::max);
          case "bool_and", "every" -> into.min(TypeCoercion.condition(a.get(0)));
          case "bool_or" -> into.max(TypeCoercion.condition(a.get(0)));
          case "bit_and" -> bitwise(AggregateFunction.BIT_AND, a.integer(0), into);
          case "bit_or" -> bitwise(AggregateFunction.BIT_OR, a.integer(0), into);
          default -> variance(a, into, isDistinct);
        };
    return FixedScaleColumns.markedIfRounded(
        BoundExpression.of(
            PaddedText.isVarchar(a.get(0)) ? DeclaredTypeCasts.asHeld(result) : result),
        a);
  }

  /** As {@link #apply}, for an accumulator that leaves out the duplicates of each argument. */
  public static BoundExpression applyToDistinct(
      String name, List<BoundExpression> arguments, Accumulator into) {
    FunctionArguments a = new FunctionArguments(name, arguments);
    if (isTotalOfIntervals(a)) {
      return BoundExpression.of(Intervals.total(a, into, true));
    }
    return name.equals("count") && a.size() == 1
        ? BoundExpression.of(into.count(Optional.of(ComparisonKeys.groupable(a.get(0)))))
        : apply(name, arguments, into, true);
  }

  private static Expr estimatedCount(BoundExpression value, Accumulator into) {
    Expr hash =
        ConditionalFunctionResolver.when(
            ConditionalFunctionResolver.isNotNull(value.value()),
            FunctionCall.of(
                ScalarFunction.KEY_HASH, DataType.BIGINT, ComparisonKeys.groupable(value)));
    return ConditionalFunctionResolver.coalesce(
        into.add(AggregateFunction.APPROX_COUNT_DISTINCT, Optional.of(hash), DataType.BIGINT),
        Literal.bigint(0));
  }

  /** A BYTEA that is never NULL, and is equal for rows that GROUP BY would put together. */
  public static Expr rowKey(List<BoundExpression> fields) {
    List<Expr> keys =
        fields.stream()
            .map(field -> CollectingAggregates.sortKey(field, SortDirection.ASC).value())
            .toList();
    return keys.size() == 1
        ? keys.getFirst()
        : new FunctionCall(ScalarFunction.CONCAT, keys, DataType.BYTEA);
  }

  private static boolean isTotalOfIntervals(FunctionArguments a) {
    return Set.of("sum", "avg").contains(a.function())
        && a.size() == 1
        && (a.get(0).is(Kind.INTERVAL) || a.get(0).is(Kind.TIME));
  }

  private static Expr extreme(BoundExpression term, UnaryOperator<Expr> aggregate) {
    return term.value().type().equals(CharacterType.BPCHAR) || term.is(Kind.ARRAY)
        ? ComparisonKeys.extreme(
            List.of(term.value()), values -> aggregate.apply(values.getFirst()))
        : aggregate.apply(term.value());
  }

  /** That of integers or NUMERICs is computed from their sum and the sum of their squares. */
  private static Expr variance(FunctionArguments a, Accumulator into, boolean isDistinct) {
    boolean isSample = !a.function().endsWith("_pop");
    boolean isRoot = a.function().startsWith("stddev");
    if (!a.areExact()) {
      Expr variance =
          into.add(
              isSample ? AggregateFunction.VAR_SAMP : AggregateFunction.VAR_POP,
              Optional.of(a.real(0)),
              DataType.DOUBLE);
      return isRoot ? FunctionCall.of(ScalarFunction.SQRT, DataType.DOUBLE, variance) : variance;
    }
    Expr number = a.numeric(0);
    Expr square = ArithmeticOperatorResolver.numbers(ScalarFunction.MULTIPLY, number, number);
    Expr count = into.count(Optional.of(number));
    Expr lost = Literal.bigint(isSample ? 1 : 0);
    return FunctionCall.of(
        isRoot ? ScalarFunction.STDDEV : ScalarFunction.VARIANCE,
        NumericType.PLAIN,
        into.sum(number),
        isDistinct ? sumForEachSign(square, number, into) : into.sum(square),
        count,
        ConditionalFunctionResolver.when(
            FunctionCall.predicate(ScalarFunction.GREATER, count, lost),
            ArithmeticOperatorResolver.numbers(ScalarFunction.SUBTRACT, count, lost)));
  }

  /** 2 and -2 are distinct, although their squares are not. */
  private static Expr sumForEachSign(Expr square, Expr number, Accumulator distinct) {
    Literal zero = LiteralTyping.numeric(BigDecimal.ZERO);
    return Stream.of(ScalarFunction.LESS, ScalarFunction.GREATER_OR_EQUAL)
        .map(side -> FunctionCall.predicate(side, number, zero))
        .map(hasSign -> distinct.sum(ConditionalFunctionResolver.when(hasSign, square)))
        .map(sum -> ConditionalFunctionResolver.coalesce(sum, zero))
        .reduce((x, y) -> ArithmeticOperatorResolver.numbers(ScalarFunction.ADD, x, y))
        .orElseThrow();
  }

  private static Expr ofPairs(FunctionArguments a, Accumulator into) {
    Expr pair = FunctionCall.of(ScalarFunction.DOUBLE_PAIR, DataType.BYTEA, a.real(0), a.real(1));
    return into.add(
        Objects.requireNonNull(OF_PAIRS.get(a.function())), Optional.of(pair), DataType.DOUBLE);
  }

  /** Where the count is 0 the sum is NULL, so this never divides by zero. */
  private static Expr average(Expr number, Accumulator into) {
    Expr sum = into.sum(number);
    return ArithmeticOperatorResolver.numbers(
        ScalarFunction.DIVIDE,
        sum.type().isInteger() ? TypeCoercion.numeric(sum) : sum,
        into.count(Optional.of(number)));
  }

  private static Expr bitwise(AggregateFunction function, Expr integer, Accumulator into) {
    return into.add(function, Optional.of(integer), integer.type());
  }
}
