package io.stowage.sql.rewrite.scalar;

import io.stowage.columns.number.DecimalArithmetic;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A product or quotient fails if it is too small for its places. This lets it be rounded instead
 * where that cannot change the result: {@code a / b > 0.01} is false and {@code round(a / b * 100,
 * 2)} is 0 for any tiny quotient. {@code a / b > 0} and {@code round(0.005 - a / b, 2)} still fail.
 */
final class TinyResults {
  private TinyResults() {}

  /** The same call, whose arguments fail less often. */
  static FunctionCall toleratedIn(FunctionCall call) {
    Expr last = call.arguments().getLast();
    if (ComparisonSimplifier.isOrdering(call.function())) {
      return below(firstPlace(call.argument(0)), below(firstPlace(last), call));
    }
    boolean isExact = call.type().kind() == DataType.Kind.DECIMAL || call.type().isInteger();
    return switch (call.function()) {
      case CAST -> isExact ? below(OptionalLong.of(call.type().scale()), call) : call;
      case ROUND, TRUNC ->
          call.arguments().size() == 1
              ? below(OptionalLong.of(0), call)
              : last instanceof Literal(Value.Whole(long places), _)
                  ? below(OptionalLong.of(Math.min(places, DataType.MAX_PRECISION)), call)
                  : call;
      case MULTIPLY ->
          isExact && call.type().scale() < DataType.FEWEST_ROUNDED_PLACES
              ? factorsBelow(call.type().scale(), call)
              : call;
      default -> call;
    };
  }

  /** The place of the first digit of a constant that is not 0. */
  private static OptionalLong firstPlace(Expr constant) {
    return constant instanceof Literal(Value.Exact(BigDecimal number), _) && number.signum() != 0
        ? OptionalLong.of(number.scale() - number.precision() + 1L)
        : OptionalLong.empty();
  }

  private static FunctionCall below(OptionalLong places, FunctionCall call) {
    return places.isPresent() ? mapped(call, it -> below(places.getAsLong(), it)) : call;
  }

  /** A number for which all values that do not reach so many places have the same effect. */
  private static Expr below(long places, Expr number) {
    // A call of constants that has not been folded is there to fail.
    if (!(number instanceof FunctionCall call)
        || call.type().scale() < DataType.FEWEST_ROUNDED_PLACES
        || call.type().scale() <= places
        || call.arguments().stream().allMatch(Literal.class::isInstance)) {
      return number;
    }
    return switch (call.function()) {
      // A constant divisor frees the places that it needs, and subpartitions are found by its form.
      case DIVIDE ->
          call.argument(1) instanceof Literal
              ? call
              : new FunctionCall(ScalarFunction.ROUNDED_DIVIDE, call.arguments(), call.type());
      case MULTIPLY -> product(places, factorsBelow(places, call));
      case NEGATE, ABS, CAST, COALESCE, CASE -> mapped(call, it -> below(places, it));
      default -> call;
    };
  }

  private static FunctionCall factorsBelow(long places, FunctionCall product) {
    List<Expr> factors =
        IntStream.of(0, 1)
            .mapToObj(
                i -> {
                  DataType other = product.argument(1 - i).type();
                  return below(places + other.precision() - other.scale(), product.argument(i));
                })
            .toList();
    return new FunctionCall(product.function(), factors, product.type());
  }

  /** One with many places fails already if it keeps few digits. */
  private static Expr product(long places, FunctionCall call) {
    int scale = call.type().scale();
    int reach =
        scale >= DecimalArithmetic.FINE_PLACES ? scale - DecimalArithmetic.LEADING_DIGITS : scale;
    return places < reach
            && scale < call.argument(0).type().scale() + call.argument(1).type().scale()
        ? new FunctionCall(ScalarFunction.ROUNDED_MULTIPLY, call.arguments(), call.type())
        : call;
  }

  private static FunctionCall mapped(FunctionCall call, UnaryOperator<Expr> change) {
    return new FunctionCall(
        call.function(), call.arguments().stream().map(change).toList(), call.type());
  }
}
