package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Simplifies a DECIMAL that the query is about to round, and whose last digits therefore need not
 * be kept. {@code x::numeric} fails for a DOUBLE of 3.33333333333333e-10, and {@code a / b} for a
 * quotient of 1e-20, but inside {@code round(..., 2)} both are simply 0.
 */
public final class RoundedDecimals {
  /** A DOUBLE's cast has 20 places. The four beyond these absorb the errors of many terms. */
  private static final int MOST_PLACES = 16;

  private RoundedDecimals() {}

  /** An expression that rounds to so many places as this one does, and fails less often. */
  static Expr beforeRounding(Expr number, long places) {
    if (!(number instanceof FunctionCall call)) {
      return number;
    }
    List<Expr> factors = call.arguments().stream().map(RoundedDecimals::withAllPlaces).toList();
    if (call.function() == ScalarFunction.MULTIPLY
        && !factors.equals(call.arguments())
        && 0 <= places
        && places < DataType.FEWEST_ROUNDED_PLACES) {
      return new FunctionCall(
          call.function(), factors, DataType.decimal(DataType.MAX_PRECISION, (int) places));
    }
    if (places >= call.type().scale()) {
      return number;
    }
    if (places >= 0 && call.function() == ScalarFunction.EXACT_CAST) {
      return FunctionCall.of(
          ScalarFunction.CAST,
          DataType.decimal(DataType.MAX_PRECISION, (int) places),
          call.argument(0));
    }
    Expr unchecked =
        unchecked(
            places < DataType.FEWEST_ROUNDED_PLACES ? SumsOfRoundedTerms.unchecked(call) : call,
            places);
    // Rounding only once is also more exact.
    return 0 <= places && places < DataType.FEWEST_ROUNDED_PLACES && isRounded(call)
        ? new FunctionCall(
            call.function(),
            ((FunctionCall) unchecked).arguments(),
            DecimalTypeRules.rounded(call.type(), places))
        : unchecked;
  }

  /** Takes back the limit that {@link OpenScaleDecimals#product} puts on a factor's places. */
  private static Expr withAllPlaces(Expr factor) {
    return factor instanceof FunctionCall cast
            && cast.function() == ScalarFunction.EXACT_CAST
            && cast.argument(0).type().kind() == DataType.Kind.DECIMAL
        ? cast.argument(0)
        : factor;
  }

  /** Whether {@link #beforeRounding} can have made the first expression of the second. */
  public static boolean standsFor(FunctionCall simplified, Expr original) {
    return simplified.type().kind() == DataType.Kind.DECIMAL
        && (unchecked(original).equals(simplified)
            || IntStream.range(0, Math.max(original.type().scale(), DataType.FEWEST_ROUNDED_PLACES))
                .anyMatch(places -> beforeRounding(original, places).equals(simplified)));
  }

  /**
   * As {@link #beforeRounding}, for TRUNC. The cast of a DOUBLE loses digits only below 1e-6, and
   * such a number is 0 at five places either way.
   */
  static Expr beforeTruncating(Expr number, long places) {
    return places <= 5
            && number instanceof FunctionCall call
            && call.function() == ScalarFunction.EXACT_CAST
        ? unchecked(number)
        : number;
  }

  /**
   * An aggregate of numbers. Whether it will be rounded is not known yet, so one of casts from
   * DOUBLE is planned both ways: {@code coalesce(exactly(sum(checked)), sum(unchecked))}. Rounding
   * leaves only the second.
   */
  static Expr aggregate(Expr number, UnaryOperator<Expr> aggregate) {
    Expr checked = aggregate.apply(number);
    Expr unchecked = unchecked(number);
    return unchecked.equals(number)
        ? checked
        : ConditionalFunctionResolver.coalesce(
            FunctionCall.of(ScalarFunction.EXACT_CAST, checked.type(), checked),
            aggregate.apply(unchecked));
  }

  /** The same number, where a cast from DOUBLE rounds at its last place instead of failing. */
  static Expr unchecked(Expr number) {
    return unchecked(number, MOST_PLACES);
  }

  private static Expr unchecked(Expr number, long places) {
    if (places > MOST_PLACES
        || !(number instanceof FunctionCall call)
        || call.type().scale() <= MOST_PLACES) {
      return number;
    }
    Expr first = call.argument(0);
    Expr last = call.arguments().getLast();
    return switch (call.function()) {
      case EXACT_CAST ->
          first.type().isFloatingPoint()
              ? FunctionCall.of(ScalarFunction.CAST, call.type(), first)
              : call;
      case ADD, SUBTRACT, NEGATE, ABS, CASE, COALESCE, GREATEST, LEAST ->
          isPlannedBothWays(first)
              ? last
              : new FunctionCall(
                  call.function(),
                  call.arguments().stream().map(argument -> unchecked(argument, places)).toList(),
                  call.type());
      case MULTIPLY ->
          FunctionCall.of(
              call.function(),
              call.type(),
              unchecked(first, places + DecimalTypeRules.whole(last.type())),
              unchecked(last, places + DecimalTypeRules.whole(first.type())));
      case DIVIDE, ROUNDED_DIVIDE ->
          FunctionCall.of(
              call.function(), call.type(), unchecked(first, places + last.type().scale()), last);
      default -> call;
    };
  }

  /** Only {@link #aggregate} casts a number to its own type. */
  private static boolean isPlannedBothWays(Expr first) {
    return first instanceof FunctionCall cast
        && cast.function() == ScalarFunction.EXACT_CAST
        && cast.type().equals(cast.argument(0).type());
  }

  /** Whether it is a quotient, or a product with fewer places than its factors have together. */
  static boolean isRounded(FunctionCall call) {
    return call.function() == ScalarFunction.DIVIDE
        || call.function() == ScalarFunction.ROUNDED_DIVIDE
        || (call.function() == ScalarFunction.MULTIPLY
            && call.type().scale()
                < call.argument(0).type().scale() + call.argument(1).type().scale());
  }
}
