package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.table.Field;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.ParsedTypeName;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * PostgreSQL's rules for type conversions: explicit casts, assignment casts, and the implicit casts
 * that give several expressions a common type.
 */
public final class TypeCoercion {
  private TypeCoercion() {}

  public static Expr explicit(BoundExpression term, DataType type) {
    return cast(term, ParsedTypeName.of(type)).value();
  }

  /** An explicit cast. */
  public static BoundExpression cast(BoundExpression term, ParsedTypeName name) {
    DataType type = name.type();
    if (term instanceof BoundExpression.Typed(Expr expr, _) && !isCastable(expr.type(), type)) {
      throw new StowageException(
          SqlState.CANNOT_COERCE, "cannot cast %s to %s".formatted(expr.type(), type));
    }
    if (term.detail() == TypeDetail.Simple.SINGLE_BYTE && isNumber(type)) {
      return cast(ScalarFunctionResolver.call("ascii", term), name);
    }
    if (name.bare()) {
      return OpenScaleDecimals.cast(term);
    }
    return new BoundExpression.Typed(DeclaredTypeCasts.cast(term, type), TypeDetail.of(name));
  }

  /** As when a value is stored in a field. */
  public static Expr assign(BoundExpression term, Field field) {
    if (term instanceof BoundExpression.Typed(Expr expr, _)
        && !isAssignable(expr.type(), field.type())) {
      throw mismatch(
          "\"%s\" is of type %s but the value is of type %s; cast it"
              .formatted(field.name(), field.type(), expr.type()));
    }
    return field.rules().fewestPlaces().isPresent()
        ? OpenScaleDecimals.assign(term, field.type())
        : to(term, field.type());
  }

  public static Expr condition(BoundExpression term) {
    if (!(term instanceof BoundExpression.Untyped) && !term.is(Kind.BOOLEAN)) {
      throw mismatch("a condition must be BOOLEAN, not " + term.typeName());
    }
    return to(term, DataType.BOOLEAN);
  }

  /** The terms, each as the one type that holds them all, as for CASE or UNION. */
  public static List<Expr> unify(List<BoundExpression> written) {
    List<BoundExpression> terms = written.stream().map(besideReals(written)).toList();
    DataType type = common(terms);
    TypeDetail detail = TypeDetail.common(terms, type);

    if (terms.stream().anyMatch(term -> term.detail() == TypeDetail.Simple.WIDE_LITERAL)
        && new FunctionArguments("", terms).areNumeric()) {
      return terms.stream().map(TypeCoercion::besideWideLiteral).toList();
    }
    return terms.stream().map(term -> to(CatalogTypeCasts.beside(term, detail), type)).toList();
  }

  /** Converts the terms to a common type, and combines them with {@code pick}. */
  public static BoundExpression unified(
      List<BoundExpression> terms, Function<List<Expr>, Expr> pick) {
    Expr picked = pick.apply(unify(terms));
    return BoundExpression.of(picked).with(TypeDetail.common(terms, picked.type()));
  }

  /** A literal such as {@code 3.4e38} is a NUMERIC in PostgreSQL, and so gives way to a REAL. */
  private static UnaryOperator<BoundExpression> besideReals(List<BoundExpression> terms) {
    Predicate<BoundExpression> isWide = term -> term.detail() == TypeDetail.Simple.WIDE_LITERAL;
    boolean isReal =
        terms.stream().anyMatch(term -> term.is(Kind.REAL))
            && terms.stream().filter(term -> term.is(Kind.DOUBLE)).allMatch(isWide);
    return term -> isReal && isWide.test(term) ? BoundExpression.of(to(term, DataType.REAL)) : term;
  }

  /**
   * Only a literal such as {@code 1e40} makes this number a DOUBLE, so it fails if that changes it.
   * A quotient is rounded in any case.
   */
  private static Expr besideWideLiteral(BoundExpression term) {
    Expr real = to(term, DataType.DOUBLE);
    if (!(term.is(Kind.BIGINT) || term.is(Kind.DECIMAL)) || term.detail().isRounded()) {
      return real;
    }
    // A direct cast would keep only 15 digits.
    DataType wide = DataType.decimal(DataType.MAX_PRECISION, term.value().type().scale());
    Expr readBack = to(to(real, DataType.TEXT), wide);
    return FunctionCall.of(
        ScalarFunction.CASE,
        DataType.DOUBLE,
        FunctionCall.predicate(ScalarFunction.NOT_EQUAL, to(term, wide), readBack),
        FunctionCall.of(
            ScalarFunction.REFUSE,
            DataType.DOUBLE,
            Literal.text(
                "a value would lose digits beside a number that no DECIMAL holds; shorten that number, or cast it to DOUBLE")),
        real);
  }

  /** Converts without asking whether SQL allows it. */
  public static Expr to(BoundExpression term, DataType type) {
    return switch (term) {
      case BoundExpression.Untyped untyped -> untyped.as(type);
      case BoundExpression.Typed(Expr expr, _)
          when !type.equals(type.heldAs()) && isNumber(expr.type()) ->
          to(to(term, type.heldAs()), type);
      case BoundExpression.Typed(_, TypeDetail detail)
          when detail == TypeDetail.Simple.APPROXIMATE_NUMERIC && !type.isFloatingPoint() ->
          ofApproximateNumeric(term, type);
      case BoundExpression.Typed(_, TypeDetail.OpenScale _) when type.equals(DataType.TEXT) ->
          OpenScaleDecimals.text(term);
      case BoundExpression.Typed(Literal(Value.Real(double real), _), TypeDetail detail)
          when detail == TypeDetail.Simple.WIDE_LITERAL && type.equals(DataType.TEXT) ->
          Literal.text(BigDecimal.valueOf(real).stripTrailingZeros().toPlainString());
      case BoundExpression.ArrayElements _, BoundExpression.Typed _ -> to(term.value(), type);
    };
  }

  private static Expr ofApproximateNumeric(BoundExpression term, DataType type) {
    Expr number = term.value();
    Optional<Expr> text = Variances.exactText(term);
    if (!type.isInteger()) {
      return to(text.orElse(number), type);
    }
    return to(
        text.map(digits -> to(digits, DataType.decimal(DataType.MAX_PRECISION, 0)))
            .orElseGet(() -> MathFunctionSignatures.roundedAwayFromZero(number)),
        type);
  }

  /** The types whose cast does not wrap this value, but goes around it to its arguments. */
  public static List<DataType> castsAround(Expr value) {
    if (MathFunctionSignatures.isHighPower(value)) {
      return List.of(DataType.REAL, DataType.DOUBLE);
    }
    return TimeZoneFunctionSignatures.truncatedDate(value).isPresent()
        ? List.of(DataType.DATE)
        : List.of();
  }

  public static Expr to(Expr value, DataType type) {
    if (DeclaredTypeCasts.apply(value.type(), type)) {
      return DeclaredTypeCasts.convert(value, type);
    }
    if (type.isFloatingPoint() && MathFunctionSignatures.isHighPower(value)) {
      return MathFunctionSignatures.realOfHighPower((FunctionCall) value, type);
    }
    Expr expr =
        (type.kind() == Kind.DECIMAL || type.isInteger()) && type.scale() < value.type().scale()
            ? RoundedDecimals.beforeRounding(value, type.scale())
            : value;
    if (expr.type().equals(type)) {
      return expr;
    }
    Expr cast = TimeZoneFunctionSignatures.cast(expr, type);
    return expr instanceof Literal ? ExpressionSimplifier.value(cast) : cast;
  }

  /**
   * Gives an untyped constant the type of the other operand. A number is never rounded to fit that
   * type.
   */
  public static Expr typedLike(BoundExpression term, DataType neighbour) {
    if (term instanceof BoundExpression.Untyped untyped) {
      if (neighbour.kind() != Kind.DECIMAL) {
        return untyped.as(neighbour.isJson() ? neighbour : neighbour.heldAs());
      }
      BoundExpression.Untyped number =
          untyped.rewritten(text -> LiteralTyping.cutFloat(text, neighbour.scale()));
      DataType type = number.text().flatMap(LiteralTyping::decimalType).orElse(neighbour);
      number.text().ifPresent(text -> ValueTextFormat.parseExactly(type, text));
      return number.as(type);
    }
    return term.value();
  }

  /** The type that two expressions widen to, if they are of one family. */
  static Optional<DataType> common(Expr a, Expr b) {
    DataType x = a.type();
    DataType y = b.type();
    if (x.equals(y)) {
      return Optional.of(x);
    } else if (x.kind() == y.kind() && x.kind() != Kind.DECIMAL) {
      // Of CHAR, VARCHAR and TEXT, the first wins.
      return Optional.of(x.unmodified());
    } else if (isSpan(x) && isSpan(y)) {
      return Optional.of(DataType.INTERVAL);
    } else if (isTime(x) && isTime(y)) {
      return Optional.of(
          x.kind() == Kind.TIMESTAMPTZ || y.kind() == Kind.TIMESTAMPTZ
              ? DataType.TIMESTAMPTZ
              : DataType.TIMESTAMP);
    } else if (!isNumber(x) || !isNumber(y)) {
      return Optional.empty();
    } else if (x.isInteger() && y.isInteger()) {
      return Optional.of(x.width() > y.width() ? x : y);
    } else if (x.kind() == Kind.DOUBLE || y.kind() == Kind.DOUBLE) {
      return Optional.of(DataType.DOUBLE);
    } else if (x.kind() == Kind.REAL || y.kind() == Kind.REAL) {
      return Optional.of(DataType.REAL);
    }
    return Optional.of(
        DecimalTypeRules.common(DecimalTypeRules.typeOf(a), DecimalTypeRules.typeOf(b)));
  }

  /**
   * The type in which an operator takes two operands. A REAL and any other number meet as DOUBLEs.
   */
  static Optional<DataType> ofOperands(Expr a, Expr b) {
    return common(a, b)
        .map(
            type ->
                type.equals(DataType.REAL) && !a.type().equals(b.type()) ? DataType.DOUBLE : type);
  }

  static boolean isNumber(DataType type) {
    return type.isInteger() || type.kind() == Kind.DECIMAL || type.isFloatingPoint();
  }

  static boolean isTime(DataType type) {
    return type.isDateOrTime();
  }

  /** A TIME can stand for the INTERVAL since midnight. */
  private static boolean isSpan(DataType type) {
    return type.kind() == Kind.TIME || type.kind() == Kind.INTERVAL;
  }

  private static DataType common(List<BoundExpression> terms) {
    Optional<BoundExpression> typed =
        terms.stream().filter(t -> !(t instanceof BoundExpression.Untyped)).findFirst();
    if (typed.isEmpty()) {
      return DataType.TEXT;
    }
    DataType type = typed.get().value().type();
    for (BoundExpression term : terms) {
      Expr sofar = Literal.nullOf(type);
      // This reading is only a trial, so nobody is told of it.
      Expr next =
          typedLike(
              term instanceof BoundExpression.Untyped untyped ? untyped.unobserved() : term, type);
      type =
          common(sofar, next)
              .orElseThrow(
                  () ->
                      mismatch(
                          "types %s and %s cannot be matched"
                              .formatted(sofar.type(), next.type())));
    }
    boolean hasName = terms.stream().anyMatch(term -> term.detail() == TypeDetail.Simple.NAME);
    return hasName ? DataType.TEXT : type;
  }

  /**
   * The constants of an IN list, which take one type together with the value that is sought if
   * there are two or more. So a REAL can be in {@code (0.1, 0.2)}, although it equals neither.
   *
   * @param isConstant whether an item reads no column of the query that the list stands in
   */
  public static List<BoundExpression> inList(
      BoundExpression sought, List<BoundExpression> list, Predicate<BoundExpression> isConstant) {
    List<BoundExpression> constants = list.stream().filter(isConstant).toList();
    BoundExpression first =
        sought instanceof BoundExpression.Untyped
            ? constants.stream()
                .filter(BoundExpression.Typed.class::isInstance)
                .findFirst()
                .orElse(sought)
            : sought;
    if (constants.size() < 2 || !(first instanceof BoundExpression.Typed(Expr value, _))) {
      return list;
    }
    Expr widest = value;
    UnaryOperator<BoundExpression> narrowed =
        besideReals(Stream.concat(Stream.of(sought), constants.stream()).toList());
    for (BoundExpression constant : constants) {
      if (narrowed.apply(constant) instanceof BoundExpression.Typed(Expr expr, _)) {
        widest = Literal.nullOf(common(widest, expr).orElse(widest.type()));
      }
    }
    DataType type = widest.type();
    return list.stream()
        .map(
            term ->
                switch (term) {
                  case BoundExpression.Untyped _
                      when !sought.is(type.kind()) && type.kind() != Kind.TEXT ->
                      BoundExpression.of(typedLike(term, type));
                  case BoundExpression.Typed(Expr expr, _)
                      when isConstant.test(term)
                          && (type.isFloatingPoint() || type.kind() == Kind.TIMESTAMPTZ)
                          && common(Literal.nullOf(type), expr).isPresent() ->
                      BoundExpression.of(to(expr, type.heldAs()));
                  case BoundExpression.Typed(Expr expr, TypeDetail detail)
                      when term.isConstant()
                          && detail == TypeDetail.Simple.NONE
                          && expr.type().equals(DataType.TEXT)
                          && PaddedText.isPadded(sought) ->
                      BoundExpression.of(to(expr, CharacterType.VARCHAR));
                  case BoundExpression.Typed(Expr expr, _)
                      when PaddedText.isPadded(term)
                          && isConstant.test(term)
                          && PaddedText.isVarchar(sought) ->
                      BoundExpression.of(to(expr, DataType.TEXT));
                  default -> term;
                })
        .toList();
  }

  private static boolean isAssignable(DataType from, DataType to) {
    return from.equals(to)
        || to.kind() == Kind.TEXT
        || (isNumber(from) && isNumber(to))
        || (isTime(from) && isTime(to))
        || (from.isText() && to.isJson())
        || (isSpan(from) && isSpan(to))
        || (isTime(from) && from.kind() != Kind.DATE && to.kind() == Kind.TIME);
  }

  private static boolean isCastable(DataType from, DataType to) {
    return isAssignable(from, to)
        || from.isText()
        || (from.kind() == Kind.BOOLEAN && to.isInteger())
        || (from.isInteger() && to.kind() == Kind.BOOLEAN);
  }

  private static StowageException mismatch(String message) {
    return new StowageException(SqlState.DATATYPE_MISMATCH, message);
  }
}
