package io.stowage.sql.rewrite.scalar;

import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Computes calls on literals where that is easy and cannot fail. The workers do the others. */
final class Constants {
  static final long MICROS_PER_DAY = 86_400_000_000L;

  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private Constants() {}

  /** The value of a call whose arguments are literals other than NULL. */
  static Optional<Literal> fold(Call call) {
    Literal first = (Literal) call.argument(0);
    Literal last = (Literal) call.arguments().getLast();
    return switch (call.function()) {
      case CAST -> cast(first, call.type());
      case IS_NULL -> Optional.of(Literal.FALSE);
      case IS_NOT_NULL -> Optional.of(Literal.TRUE);
      case ADD, ADD_DAYS, ADD_MICROS -> compute(call, BigDecimal::add);
      case SUBTRACT, DIFFERENCE -> compute(call, BigDecimal::subtract);
      case MULTIPLY -> compute(call, BigDecimal::multiply);
      case NEGATE -> compute(call, (number, _) -> number.negate());
      case DIVIDE -> divide(call, last);
      case ADD_MONTHS -> addMonths(first, last);
      case CONCAT -> Optional.of(concat(call));
      default -> Optional.empty();
    };
  }

  /** A literal as a number, which for a DATE or TIMESTAMP counts its units. */
  static Optional<BigDecimal> numberOf(Literal literal) {
    return switch (literal.value()) {
      case Value.Whole(long whole) -> Optional.of(BigDecimal.valueOf(whole));
      case Value.Exact(BigDecimal exact) -> Optional.of(exact);
      case Value.Real(double real) when Double.isFinite(real) -> Optional.of(new BigDecimal(real));
      case Value.Real _, Value.Text _, Value.Null _ -> Optional.empty();
    };
  }

  /** The inverse of {@link #numberOf}, rounding to the type's scale; empty if out of its range. */
  static Optional<Literal> literalOf(BigDecimal number, DataType type) {
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    boolean fits =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              rounded.unscaledValue().bitLength() < type.width() * Byte.SIZE;
          case DECIMAL -> rounded.precision() <= type.precision();
          case DATE -> isOrdinaryDay(rounded.doubleValue());
          case TIMESTAMP -> isOrdinaryDay(rounded.doubleValue() / MICROS_PER_DAY);
          case BOOLEAN, DOUBLE, TEXT, BYTES -> false;
        };
    boolean decimal = type.kind() == DataType.Kind.DECIMAL;
    Value value = decimal ? new Value.Exact(rounded) : new Value.Whole(rounded.longValue());
    return fits ? Optional.of(new Literal(value, type)) : Optional.empty();
  }

  private static Literal concat(Call call) {
    return Literal.text(
        call.arguments().stream()
            .map(part -> ((Value.Text) ((Literal) part).value()).value())
            .collect(Collectors.joining()));
  }

  private static boolean isOrdinaryDay(double day) {
    return FIRST_DAY <= day && day <= LAST_DAY;
  }

  private static Optional<Literal> compute(Call call, BinaryOperator<BigDecimal> operation) {
    Optional<BigDecimal> last = numberOf((Literal) call.arguments().getLast());
    return numberOf((Literal) call.argument(0))
        .flatMap(a -> last.flatMap(b -> literalOf(operation.apply(a, b), call.type())));
  }

  private static Optional<Literal> divide(Call call, Literal divisor) {
    RoundingMode rounding = call.type().isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
    return numberOf(divisor)
        .filter(number -> number.signum() != 0)
        .flatMap(_ -> compute(call, (a, b) -> a.divide(b, call.type().scale(), rounding)));
  }

  private static Optional<Literal> addMonths(Literal timestamp, Literal months) {
    long micros = ((Value.Whole) timestamp.value()).value();
    long count = ((Value.Whole) months.value()).value();
    if (count != (int) count) {
      return Optional.empty();
    }
    long day = Math.floorDiv(micros, MICROS_PER_DAY);
    long days = LocalDate.ofEpochDay(day).plusMonths(count).toEpochDay() - day;
    return literalOf(
        microsOf(BigDecimal.valueOf(days)).add(BigDecimal.valueOf(micros)), DataType.TIMESTAMP);
  }

  private static Optional<Literal> cast(Literal literal, DataType to) {
    DataType from = literal.type();
    if (literal.value() instanceof Value.Text(String text)) {
      return parse(text, to);
    }
    Optional<BigDecimal> number = numberOf(literal);
    if (from.equals(DataType.DATE) && to.equals(DataType.TIMESTAMP)) {
      return number.flatMap(days -> literalOf(microsOf(days), to));
    }
    if (from.equals(DataType.TIMESTAMP) && to.equals(DataType.DATE)) {
      return number.flatMap(
          micros ->
              literalOf(BigDecimal.valueOf(Math.floorDiv(micros.longValue(), MICROS_PER_DAY)), to));
    }
    if (Casts.isExact(from) && to.equals(DataType.DOUBLE)) {
      return number.map(exact -> new Literal(new Value.Real(exact.doubleValue()), to));
    }
    return number
        .filter(_ -> Casts.isExact(from) && Casts.isExact(to))
        .flatMap(exact -> literalOf(exact, to));
  }

  private static BigDecimal microsOf(BigDecimal days) {
    return days.multiply(BigDecimal.valueOf(MICROS_PER_DAY));
  }

  private static Optional<Literal> parse(String text, DataType type) {
    try {
      return Optional.of(new Literal(ValueText.parse(type, text), type));
    } catch (StowageException invalid) {
      // The cast stays, and fails if a row ever reaches it.
      return Optional.empty();
    }
  }
}
