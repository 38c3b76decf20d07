package io.stowage.sql.typing;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Resolves SQL's aggregate functions, and expresses them through the few that the engine computes.
 * For example, {@code avg} is a sum divided by a count.
 */
public final class AggregateFunctionResolver {
  private static final Set<String> NAMES =
      SqlToken.words(
          "count sum avg min max bool_and every bool_or any_value variance var_samp var_pop stddev"
              + " stddev_samp stddev_pop bit_and bit_or");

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
      DataType widened =
          switch (type.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case BIGINT, DECIMAL -> DataType.decimal(DataType.MAX_PRECISION, type.scale());
            default -> type;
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
    return NAMES.contains(name) || isOrdered(name);
  }

  /** Whether it picks from a group's sorted values, which {@link #apply} cannot do. */
  public static boolean isOrdered(String name) {
    return ORDERED.contains(name);
  }

  public static BoundExpression apply(
      String name, List<BoundExpression> arguments, Accumulator into) {
    FunctionArguments a =
        new FunctionArguments(name, arguments).requireSize(name.equals("count") ? 0 : 1, 1);
    if (a.size() == 0) {
      return BoundExpression.of(into.count(Optional.empty()));
    }
    if (a.get(0) instanceof BoundExpression.Interval interval
        && Set.of("count", "sum", "avg", "min", "max").contains(name)) {
      Expr result =
          apply(name, List.of(BoundExpression.of(IntervalArithmetic.micros(interval))), into)
              .value();
      return name.equals("count")
          ? BoundExpression.of(result)
          : BoundExpression.Interval.ofMicros(TypeCoercion.to(result, DataType.BIGINT));
    }
    return BoundExpression.of(
        switch (name) {
          case "count" -> into.count(Optional.of(a.get(0).value()));
          case "sum" -> into.sum(a.number(0));
          case "avg" -> average(a.number(0), into);
          case "min", "any_value" -> into.min(a.get(0).value());
          case "max" -> into.max(a.get(0).value());
          case "bool_and", "every" -> into.min(TypeCoercion.condition(a.get(0)));
          case "bool_or" -> into.max(TypeCoercion.condition(a.get(0)));
          case "bit_and" -> bitwise(AggregateFunction.BIT_AND, a.integer(0), into);
          case "bit_or" -> bitwise(AggregateFunction.BIT_OR, a.integer(0), into);
          default -> varianceOrStddev(a, into);
        });
  }

  /** Where the count is 0 the sum is NULL, so this never divides by zero. */
  private static Expr average(Expr number, Accumulator into) {
    Expr sum = into.sum(number);
    Expr count = into.count(Optional.of(number));
    if (number.type().kind() == Kind.DOUBLE) {
      return ArithmeticOperatorResolver.numbers(ScalarFunction.DIVIDE, sum, count);
    }
    DataType counted = DecimalTypeRules.typeOf(count);
    return FunctionCall.of(
        ScalarFunction.DIVIDE,
        DecimalTypeRules.quotient(DecimalTypeRules.typeOf(number), counted),
        TypeCoercion.to(sum, DecimalTypeRules.typeOf(sum)),
        TypeCoercion.to(count, counted));
  }

  private static Expr bitwise(AggregateFunction function, Expr integer, Accumulator into) {
    return into.add(function, Optional.of(integer), integer.type());
  }

  private static Expr varianceOrStddev(FunctionArguments a, Accumulator into) {
    AggregateFunction function =
        a.function().endsWith("_pop") ? AggregateFunction.VAR_POP : AggregateFunction.VAR_SAMP;
    Expr variance = into.add(function, Optional.of(a.real(0)), DataType.DOUBLE);
    return a.function().startsWith("stddev")
        ? FunctionCall.of(ScalarFunction.SQRT, DataType.DOUBLE, variance)
        : variance;
  }
}
