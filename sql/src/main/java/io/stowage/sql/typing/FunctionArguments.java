package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The arguments of one call, read as the types that its function takes. */
record FunctionArguments(String function, List<BoundExpression> terms) {
  int size() {
    return terms.size();
  }

  BoundExpression get(int index) {
    return terms.get(index);
  }

  FunctionArguments requireSize(int fewest, int most) {
    if (size() < fewest || size() > most) {
      throw mismatch();
    }
    return this;
  }

  Expr text(int index) {
    return PaddedText.isPadded(get(index))
        ? TypeCoercion.to(get(index), DataType.TEXT)
        : fitting(index, DataType.TEXT, DataType::isText);
  }

  /** A text in which the trailing spaces of a CHAR count. */
  Expr paddedText(int index) {
    return PaddedText.isPadded(get(index)) ? PaddedText.shown(get(index).value()) : text(index);
  }

  Expr textOr(int index, String fallback) {
    return index < size() ? text(index) : Literal.text(fallback);
  }

  String constantText(int index, String example) {
    Literal constant = LiteralTyping.require(text(index), "this argument of " + function);
    if (constant.value() instanceof Value.Text(String text)) {
      return text;
    }
    if (ExampleConstants.standIn(constant)) {
      return example;
    }
    throw mismatch();
  }

  /**
   * An integer argument. A NUMERIC is accepted too, since EXTRACT and SUM return those. It fails
   * for a value with a fraction.
   */
  Expr integer(int index) {
    if (!mayBeWholeNumeric(index)) {
      return fitting(index, DataType.INTEGER, DataType::isInteger);
    }
    Expr number = withDeclaredDigits(get(index).value());
    return TypeCoercion.to(
        number.type().equals(NumericType.PLAIN)
            ? TypeCoercion.exactly(number, NumericType.of(DataType.MAX_PRECISION, 0))
            : number,
        DataType.BIGINT);
  }

  /** Whether an argument is a NUMERIC that is not known to have places. */
  boolean mayBeWholeNumeric(int index) {
    if (!get(index).is(Kind.DECIMAL)) {
      return false;
    }
    Expr number = withDeclaredDigits(get(index).value());
    return LiteralTyping.exact(number).map(BigDecimal::scale).orElse(number.type().scale()) <= 0;
  }

  /** The number as it was before a cast made it a plain NUMERIC. */
  private static Expr withDeclaredDigits(Expr number) {
    return number instanceof FunctionCall cast
            && cast.function() == ScalarFunction.CAST
            && cast.type().equals(NumericType.PLAIN)
            && cast.argument(0).type().kind() == Kind.DECIMAL
        ? cast.argument(0)
        : number;
  }

  Expr number(int index) {
    return fitting(index, DataType.DOUBLE, TypeCoercion::isNumber);
  }

  Expr real(int index) {
    return TypeCoercion.to(number(index), DataType.DOUBLE);
  }

  /** A DATE or a TIMESTAMP. A TIMESTAMPTZ becomes its time in the session's zone. */
  Expr time(int index) {
    Expr time = fitting(index, DataType.TIMESTAMP, TypeCoercion::isTime);
    return time.type().equals(DataType.TIMESTAMPTZ)
        ? TypeCoercion.to(time, DataType.TIMESTAMP)
        : time;
  }

  /** A TIMESTAMP or a TIMESTAMPTZ. */
  Expr moment(int index) {
    return moments(index).getFirst();
  }

  /** Some arguments as TIMESTAMPTZs if any of them is one, and otherwise as TIMESTAMPs. */
  List<Expr> moments(int... indexes) {
    return as(
        hasAny(Kind.TIMESTAMPTZ, indexes) ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP, indexes);
  }

  /**
   * As {@link #moments}, for a function that has no form for DATEs. PostgreSQL then takes those,
   * and quoted strings, as TIMESTAMPTZs unless a TIMESTAMP is given.
   */
  List<Expr> momentsPreferringZone(int... indexes) {
    return hasAny(Kind.TIMESTAMP, indexes) ? moments(indexes) : as(DataType.TIMESTAMPTZ, indexes);
  }

  /** The same, as the TIMESTAMPs that the session's clocks show. */
  List<Expr> clockTimes(int... indexes) {
    boolean keepsTime =
        SqlTimeZone.current().rules().isFixedOffset()
            && IntStream.of(indexes).allMatch(index -> get(index).is(Kind.DATE));
    return (keepsTime ? moments(indexes) : momentsPreferringZone(indexes))
        .stream().map(moment -> TypeCoercion.to(moment, DataType.TIMESTAMP)).toList();
  }

  private boolean hasAny(Kind kind, int... indexes) {
    return IntStream.of(indexes).anyMatch(index -> get(index).is(kind));
  }

  private List<Expr> as(DataType type, int... indexes) {
    return IntStream.of(indexes)
        .mapToObj(index -> TypeCoercion.to(fitting(index, type, TypeCoercion::isTime), type))
        .toList();
  }

  Expr interval(int index) {
    return Intervals.from(get(index)).orElseThrow(this::mismatch);
  }

  Expr timeOfDay(int index) {
    return fitting(index, DataType.TIME, type -> type.kind() == Kind.TIME);
  }

  Expr bytea(int index) {
    return fitting(index, DataType.BYTEA, DataType.BYTEA::equals);
  }

  /** An array of any type. A quoted string is a TEXT[]. */
  Expr array(int index) {
    return get(index).is(Kind.ARRAY) ? get(index).value() : textArray(index);
  }

  Expr textArray(int index) {
    return fitting(index, ArrayType.OF_TEXT, type -> type.heldAs().equals(ArrayType.OF_TEXT));
  }

  Expr jsonb(int index) {
    return fitting(index, DataType.JSONB, DataType.JSONB::equals);
  }

  Expr timestamp(int index) {
    return TypeCoercion.to(time(index), DataType.TIMESTAMP);
  }

  /** Two arguments, of which one without a type takes the other's. */
  List<Expr> pair() {
    DataType type = get(get(0) instanceof BoundExpression.Untyped ? 1 : 0).value().type();
    return List.of(TypeCoercion.typedLike(get(0), type), TypeCoercion.typedLike(get(1), type));
  }

  /**
   * Whether PostgreSQL would take the arguments as NUMERICs: one is, and none is a floating-point
   * number.
   */
  boolean areNumeric() {
    return terms.stream().anyMatch(term -> term.is(Kind.DECIMAL)) && !hasFloatingPoint();
  }

  boolean hasFloatingPoint() {
    return terms.stream().anyMatch(term -> term.is(Kind.DOUBLE) || term.is(Kind.REAL));
  }

  /** Whether all arguments are integers or DECIMALs. */
  boolean areExact() {
    return terms.stream()
        .allMatch(
            term ->
                term instanceof BoundExpression.Typed(Expr expr, _)
                    && (expr.type().isInteger() || term.is(Kind.DECIMAL)));
  }

  Expr numeric(int index) {
    return TypeCoercion.numeric(fitting(index, NumericType.PLAIN, TypeCoercion::isNumber));
  }

  /**
   * Binds a chain of {@code ||} from the left. If it starts with operands of this kind, {@code
   * ofCount} joins so many, and {@code joinOthers} the rest.
   */
  BoundExpression joinLeading(
      Kind kind,
      IntFunction<Expr> ofCount,
      Function<FunctionArguments, BoundExpression> joinOthers) {
    int count =
        (int)
            terms.stream()
                .takeWhile(t -> t instanceof BoundExpression.Untyped || t.is(kind))
                .count();
    if (count < 2 || !hasAny(kind, 0, 1)) {
      return joinOthers.apply(this);
    }
    BoundExpression start = BoundExpression.of(ofCount.apply(count));
    return count == size()
        ? start
        : joinOthers.apply(
            new FunctionArguments(
                function, Stream.concat(Stream.of(start), terms.stream().skip(count)).toList()));
  }

  StowageException mismatch() {
    List<String> types = terms.stream().map(BoundExpression::typeName).toList();
    boolean isOperator = size() == 2 && !Character.isLetter(function.charAt(0));
    String call =
        isOperator
            ? "operator %s %s %s".formatted(types.getFirst(), function, types.getLast())
            : "function %s(%s)".formatted(function, String.join(", ", types));
    return new StowageException(
        SqlState.UNDEFINED_FUNCTION, call + " does not exist; a cast may help");
  }

  private Expr fitting(int index, DataType ifUntyped, Predicate<DataType> fits) {
    return switch (get(index)) {
      case BoundExpression.Untyped untyped -> untyped.as(ifUntyped);
      case BoundExpression.Typed(Expr expr, _) when fits.test(expr.type()) ->
          DeclaredTypeCasts.asHeld(expr);
      case BoundExpression.Typed _ -> throw mismatch();
    };
  }
}
