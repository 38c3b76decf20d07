package io.stowage.sql.rewrite.scalar;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.Optional;

/**
 * Computes on BIGINTs where an INTERVAL is made only to be taken apart again. {@code b - a > '1
 * hour'} becomes {@code difference(b, a) > 3600000000}, and {@code t + n * '1 second'} becomes
 * {@code add_micros(t, n * 1000000)}, which bounds and subpartitions can be derived from.
 */
final class IntervalSimplifier {
  private static final Literal ZERO = Literal.bigint(0);

  /** Its months, and all else in microseconds. One of the two is NULL where the interval is. */
  private record Parts(Expr months, Expr micros) {
    Optional<Parts> times(Expr factor) {
      return months.equals(ZERO) && micros.equals(ZERO)
          ? Optional.empty()
          : Optional.of(new Parts(product(factor, months), product(factor, micros)));
    }
  }

  private IntervalSimplifier() {}

  /** For a call whose arguments are simplified, and are not NULL. */
  static Optional<Expr> simplify(FunctionCall call) {
    Expr first = call.argument(0);
    return switch (call.function()) {
      case ADD_INTERVAL -> partsOf(call.argument(1)).map(parts -> after(first, parts));
      case INTERVAL_EPOCH -> microsOf(first);
      case INTERVAL_DAYS -> ofDifference(ScalarFunction.DIVIDE, first);
      case INTERVAL_MICROS -> ofDifference(ScalarFunction.MODULO, first);
      case INTERVAL_KEY ->
          Optional.of(first).filter(it -> is(it, ScalarFunction.INTERVAL_OF_DIFFERENCE));
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          first.type().equals(DataType.INTERVAL) ? comparison(call) : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** The whole days of a difference of timestamps, or what is left beside them. */
  private static Optional<Expr> ofDifference(ScalarFunction byDay, Expr interval) {
    return Optional.of(interval)
        .filter(it -> is(it, ScalarFunction.INTERVAL_OF_DIFFERENCE))
        .flatMap(IntervalSimplifier::microsOf)
        .map(
            micros ->
                call(byDay, DataType.BIGINT, micros, Literal.bigint(Interval.MICROS_PER_DAY)));
  }

  /** The sides are keys. */
  private static Optional<Expr> comparison(FunctionCall call) {
    return microsOf(call.argument(0))
        .flatMap(
            left ->
                microsOf(call.argument(1))
                    .map(right -> ComparisonSimplifier.compare(call.function(), left, right)));
  }

  private static Expr after(Expr moment, Parts parts) {
    DataType type = moment.type().heldAs();
    Expr later =
        parts.months().equals(ZERO)
            ? moment
            : call(ScalarFunction.ADD_MONTHS, type, moment, parts.months());
    return parts.micros().equals(ZERO) && later.type().equals(type)
        ? later
        : call(ScalarFunction.ADD_MICROS, type, later, parts.micros());
  }

  private static Optional<Expr> microsOf(Expr interval) {
    return partsOf(interval).filter(parts -> parts.months().equals(ZERO)).map(Parts::micros);
  }

  private static Optional<Parts> partsOf(Expr interval) {
    if (interval instanceof Literal(Value.Binary value, _)) {
      return partsOf(Interval.of(value));
    }
    if (!(interval instanceof FunctionCall call)) {
      return Optional.empty();
    }
    Expr last = call.arguments().getLast();
    return switch (call.function()) {
      case INTERVAL_OF_DIFFERENCE -> Optional.of(new Parts(ZERO, last));
      case INTERVAL_MULTIPLY ->
          partsOf(call.argument(0))
              .filter(_ -> last.type().isInteger())
              .flatMap(parts -> parts.times(last));
      case CAST -> ofCountAndUnit(last);
      default -> Optional.empty();
    };
  }

  private static Optional<Parts> partsOf(Interval known) {
    double micros = (double) known.days() * Interval.MICROS_PER_DAY + (double) known.micros();
    return Math.abs(micros) < 0x1p62 && Math.abs((double) known.micros()) < 0x1p61
        ? Optional.of(
            new Parts(Literal.bigint(known.months()), Literal.bigint(known.dayAndTimeMicros())))
        : Optional.empty();
  }

  /** The idiom {@code (n || ' days')::interval}, read as a product. */
  private static Optional<Parts> ofCountAndUnit(Expr text) {
    return text instanceof FunctionCall concat
            && concat.function() == ScalarFunction.CONCAT
            && concat.arguments().size() == 2
            && concat.argument(1) instanceof Literal(Value.Text(String unit), _)
            && unit.matches(" *(year|month|week|day|hour|minute|second)s?")
            && concat.argument(0) instanceof FunctionCall count
            && count.function() == ScalarFunction.CAST
            && count.argument(0).type().isInteger()
        ? partsOf(Interval.of(ValueTextFormat.parse(DataType.INTERVAL, "1" + unit)))
            .flatMap(parts -> parts.times(count.argument(0)))
        : Optional.empty();
  }

  private static Expr product(Expr factor, Expr part) {
    return part.equals(ZERO) ? ZERO : call(ScalarFunction.MULTIPLY, DataType.BIGINT, part, factor);
  }

  private static Expr call(ScalarFunction function, DataType type, Expr... arguments) {
    return ExpressionSimplifier.fold(FunctionCall.of(function, type, arguments));
  }

  private static boolean is(Expr expr, ScalarFunction function) {
    return expr instanceof FunctionCall call && call.function() == function;
  }
}
