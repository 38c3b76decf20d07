package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.ParsedTypeName;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntBinaryOperator;

/** What PostgreSQL's type of an expression says beyond its {@link DataType}. */
public sealed interface TypeDetail {
  /** The details that have no size. */
  enum Simple implements TypeDetail {
    NONE,
    /**
     * A DECIMAL whose scale the user wrote, and to which a table that is made of it may therefore
     * round.
     */
    DECLARED_SCALE,
    /**
     * A DOUBLE that is a NUMERIC in PostgreSQL, such as the variance of integers, and so rounds
     * half away from zero.
     */
    APPROXIMATE_NUMERIC,
    /** A number in the text that no DECIMAL holds, such as {@code 1e40}, and so is a DOUBLE. */
    WIDE_LITERAL,
    /** A sum of narrow numbers, which has 38 digits only because its rows are not counted yet. */
    TOTAL,
    /** A sum of wider numbers. */
    WIDE_TOTAL,
    /** A quotient, or what is computed from one. Its last places are rounded ones. */
    QUOTIENT,
    /** A {@code name}, which is a TEXT that the other types of text give way to. */
    NAME,
    /** A {@code "char"}, whose INTEGER is its code. */
    SINGLE_BYTE,
    /** An {@code oid}, which equals the INTEGER with the same bits. */
    OID
  }

  /**
   * A DECIMAL whose scale only leaves room for digits. Trailing zeros are shown up to so many
   * places.
   *
   * @param isRounded whether it is computed from a quotient or a root
   * @param wholeDigits how many the greatest of its stored values has, or 0 if that is not known
   */
  record OpenScale(int fewestPlaces, boolean isRounded, int wholeDigits) implements TypeDetail {
    static final OpenScale PLAIN = new OpenScale(0, false);

    OpenScale(int fewestPlaces, boolean isRounded) {
      this(fewestPlaces, isRounded, 0);
    }
  }

  /**
   * A stored DOUBLE or REAL whose values all have from {@code fewest} to {@code most} whole digits,
   * of which the most are too many for the usual type of {@code x::numeric}.
   */
  record HugeFloat(int fewest, int most) implements TypeDetail {
    @Override
    public TypeDetail computed() {
      return Simple.NONE;
    }
  }

  /** That of a function's result, for which nobody has declared a scale. */
  default TypeDetail computed() {
    return this == Simple.DECLARED_SCALE ? Simple.NONE : this;
  }

  /** Whether its last places are rounded ones. */
  default boolean isRounded() {
    return this == Simple.QUOTIENT;
  }

  /** Whether it is that of a NUMERIC without a scale that may well hold only whole numbers. */
  default boolean mayBeWhole() {
    return this instanceof OpenScale open && open.fewestPlaces() == 0 && !open.isRounded();
  }

  /** Whether it is that of a DOUBLE which is a NUMERIC in PostgreSQL. */
  default boolean standsForNumeric() {
    return this == Simple.APPROXIMATE_NUMERIC || this == Simple.WIDE_LITERAL;
  }

  static TypeDetail of(Field field) {
    FieldConstraints rules = field.rules();

    if (rules.rounded() && field.type().equals(DataType.DOUBLE)) {
      return Simple.APPROXIMATE_NUMERIC;
    }
    return rules.fewestPlaces().isPresent()
        ? new OpenScale(rules.fewestPlaces().getAsInt(), rules.rounded())
        : of(ParsedTypeName.of(field.type()));
  }

  /** That of a table's column, whose values have these statistics. */
  static TypeDetail of(Field field, FieldStatistics values) {
    if (of(field) == Simple.NONE
        && values.min() instanceof Value.Real(double min)
        && values.max() instanceof Value.Real(double max)
        && (1 <= min || max <= -1)
        && Double.isFinite(max - min)) {
      int one = wholeDigits(new Value.Exact(new BigDecimal(min)));
      int other = wholeDigits(new Value.Exact(new BigDecimal(max)));
      if (Math.max(one, other) > OpenScaleDecimals.WHOLE_DIGITS_OF_DOUBLE) {
        return new HugeFloat(Math.min(one, other), Math.max(one, other));
      }
    }
    return of(field) instanceof OpenScale open
        ? new OpenScale(
            open.fewestPlaces(),
            open.isRounded(),
            Math.max(wholeDigits(values.min()), wholeDigits(values.max())))
        : of(field);
  }

  static TypeDetail of(ParsedTypeName name) {
    if (name.type().kind() == DataType.Kind.DECIMAL) {
      return name.bare() ? OpenScale.PLAIN : Simple.DECLARED_SCALE;
    }
    return Simple.NONE;
  }

  /** That of a value which is one of these, as in a CASE or a UNION. */
  static TypeDetail common(List<BoundExpression> terms, DataType type) {
    List<BoundExpression> present =
        terms.stream().filter(term -> !term.equals(BoundExpression.Untyped.NULL)).toList();
    List<TypeDetail> details = present.stream().map(BoundExpression::detail).distinct().toList();
    if (details.size() == 1
        && present.stream().map(BoundExpression::typeName).distinct().count() == 1) {
      // As in PostgreSQL, a scale stays declared only if no branch is a bare NULL.
      return present.size() < terms.size() ? details.getFirst().computed() : details.getFirst();
    }

    if (details.contains(Simple.OID) && type.isInteger()) {
      return Simple.OID;
    }
    if (details.contains(Simple.NAME)) {
      return Simple.NAME;
    }
    if (type.isText()) {
      return present.stream()
          .filter(BoundExpression.Typed.class::isInstance)
          .findFirst()
          .map(BoundExpression::detail)
          .orElse(Simple.NONE);
    }
    if (type.kind() == DataType.Kind.DECIMAL) {
      return ofDecimal(present, Math::max);
    }
    return details.contains(Simple.APPROXIMATE_NUMERIC)
            && !details.contains(Simple.WIDE_LITERAL)
            && new FunctionArguments("", present).areNumeric()
        ? Simple.APPROXIMATE_NUMERIC
        : Simple.NONE;
  }

  /** That of a DECIMAL which is made of these numbers. An open scale has their digits combined. */
  static TypeDetail ofDecimal(List<BoundExpression> numbers, IntBinaryOperator combined) {
    List<TypeDetail> details = numbers.stream().map(BoundExpression::detail).toList();
    boolean isRounded = details.stream().anyMatch(TypeDetail::isRounded);
    if (details.stream().anyMatch(OpenScale.class::isInstance)) {
      return new OpenScale(
          numbers.stream().mapToInt(TypeDetail::fewestPlaces).reduce(0, combined),
          isRounded,
          numbers.stream().mapToInt(TypeDetail::wholeDigits).reduce(0, combined));
    }
    if (isRounded) {
      return Simple.QUOTIENT;
    }
    return details.contains(Simple.TOTAL) && numbers.stream().allMatch(TypeDetail::isNarrowOrTotal)
        ? Simple.TOTAL
        : Simple.NONE;
  }

  /** Whether a number is no wider than a BIGINT, or is a sum of such numbers. */
  static boolean isNarrowOrTotal(BoundExpression number) {
    return number.detail() == Simple.TOTAL || DecimalTypeRules.isWithin(number, 19);
  }

  private static int wholeDigits(BoundExpression number) {
    return switch (number) {
      case BoundExpression.Typed(_, OpenScale open) -> open.wholeDigits();
      case BoundExpression.Typed(Literal constant, _) -> wholeDigits(constant.value());
      default -> 0;
    };
  }

  private static int wholeDigits(Value value) {
    return switch (value) {
      case Value.Exact(BigDecimal number) -> Math.max(number.precision() - number.scale(), 0);
      case Value.Whole(long number) -> BigDecimal.valueOf(number).precision();
      default -> 0;
    };
  }

  /** How many places a number shows at least. */
  static int fewestPlaces(BoundExpression number) {
    return switch (number) {
      case BoundExpression.Typed(Expr expr, OpenScale(int places, _, _)) ->
          Math.min(places, expr.type().scale());
      case BoundExpression.Typed(Expr expr, _) -> expr.type().scale();
      case BoundExpression.Untyped untyped ->
          untyped.text().flatMap(LiteralTyping::decimalType).map(DataType::scale).orElse(0);
      case BoundExpression.ArrayElements _ -> 0;
    };
  }
}
