package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * PostgreSQL's rules for type conversions: explicit casts, assignment casts, and the implicit casts
 * that give several expressions a common type.
 */
public final class TypeCoercion {
  private TypeCoercion() {}

  public static Expr explicit(BoundExpression term, DataType type) {
    return cast(term, type).value();
  }

  /** An explicit cast. */
  public static BoundExpression cast(BoundExpression term, DataType type) {
    if (type instanceof ArrayType) {
      return ArrayTyping.cast(term, PgType.of(type));
    }
    if (term instanceof BoundExpression.Typed(Expr expr, _) && !isCastable(expr.type(), type)) {
      throw new StowageException(
          SqlState.CANNOT_COERCE, "cannot cast %s to %s".formatted(expr.type(), type));
    }
    if (term.detail() == TypeDetail.SINGLE_BYTE && isNumber(type)) {
      return cast(ScalarFunctionResolver.call("ascii", term), type);
    }
    if (type.equals(NumericType.PLAIN)) {
      return FixedScaleColumns.markedIfRounded(
          BoundExpression.of(to(term, type)), new FunctionArguments("::", List.of(term)));
    }
    return BoundExpression.of(DeclaredTypeCasts.cast(term, type));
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
        ? FixedScaleColumns.write(term, field)
        : to(term, field.type());
  }

  public static Expr condition(BoundExpression term) {
    if (!(term instanceof BoundExpression.Untyped) && !term.is(Kind.BOOLEAN)) {
      throw mismatch("a condition must be BOOLEAN, not " + term.typeName());
    }
    return to(term, DataType.BOOLEAN);
  }

  /** The terms, each as the one type that holds them all, as for CASE or UNION. */
  public static List<Expr> unify(List<BoundExpression> terms) {
    DataType type = common(terms);
    TypeDetail detail = TypeDetail.common(terms, type);
    return terms.stream().map(term -> to(CatalogTypeCasts.beside(term, detail), type)).toList();
  }

  /** Converts the terms to a common type, and combines them with {@code pick}. */
  public static BoundExpression unified(
      List<BoundExpression> terms, Function<List<Expr>, Expr> pick) {
    Expr picked = pick.apply(unify(terms));
    return BoundExpression.of(picked).with(TypeDetail.common(terms, picked.type()));
  }

  /** Converts without asking whether SQL allows it. */
  public static Expr to(BoundExpression term, DataType type) {
    return switch (term) {
      case BoundExpression.Untyped untyped -> untyped.as(type);
      case BoundExpression.Typed _ -> to(term.value(), type);
    };
  }

  /** The types whose cast does not wrap this value, but goes around it to its arguments. */
  public static List<DataType> castsAround(Expr value) {
    return TimeZoneFunctionSignatures.truncatedDate(value).isPresent()
        ? List.of(DataType.DATE)
        : List.of();
  }

  public static Expr to(Expr expr, DataType type) {
    if (DeclaredTypeCasts.apply(expr.type(), type)) {
      return DeclaredTypeCasts.convert(expr, type);
    }
    if (expr.type().equals(type)) {
      return expr;
    }
    Expr cast = TimeZoneFunctionSignatures.cast(expr, type);
    return expr instanceof Literal ? ExpressionSimplifier.value(cast) : cast;
  }

  /** A number as a NUMERIC. One that is a NUMERIC already keeps its declared digits. */
  static Expr numeric(Expr number) {
    return number.type().kind() == Kind.DECIMAL ? number : to(number, NumericType.PLAIN);
  }

  /** Converts a NUMERIC to a declared type, and fails for a value that would be rounded. */
  static Expr exactly(Expr number, DataType type) {
    return FunctionCall.of(ScalarFunction.EXACT_CAST, type, number);
  }

  /** As in PostgreSQL, what is computed from a NUMERIC(p,s) is a plain NUMERIC. */
  static DataType undeclared(DataType type) {
    if (type instanceof ArrayType(DataType element)) {
      return new ArrayType(undeclared(element));
    }
    return type.kind() == Kind.DECIMAL ? NumericType.PLAIN : type;
  }

  public static Expr undeclared(Expr value) {
    return to(value, undeclared(value.type()));
  }

  /** Gives an untyped constant the type of the other operand, but never rounds it. */
  public static Expr typedLike(BoundExpression term, DataType neighbour) {
    return term instanceof BoundExpression.Untyped untyped
        ? untyped.as(
            undeclared(
                neighbour.isJson() || neighbour instanceof ArrayType
                    ? neighbour.unmodified()
                    : neighbour.heldAs()))
        : term.value();
  }

  /** The type that two expressions widen to, if they are of one family. */
  static Optional<DataType> common(Expr a, Expr b) {
    DataType x = a.type();
    DataType y = b.type();
    if (x.equals(y)) {
      return Optional.of(x);
    } else if (x instanceof ArrayType(DataType first) && y instanceof ArrayType(DataType second)) {
      return common(Literal.nullOf(first), Literal.nullOf(second)).map(ArrayType::new);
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
    return Optional.of(NumericType.PLAIN);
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

  public static boolean isNumber(DataType type) {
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
    boolean hasName = terms.stream().anyMatch(term -> term.detail() == TypeDetail.NAME);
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
    for (BoundExpression constant : constants) {
      if (constant instanceof BoundExpression.Typed(Expr expr, _)) {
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
                      when isConstant.test(term)
                          && detail == TypeDetail.NONE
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

  public static boolean isAssignable(DataType from, DataType to) {
    if (from instanceof ArrayType(DataType given) && to instanceof ArrayType(DataType wanted)) {
      return isAssignable(given, wanted);
    }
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

  /** Whether a cast between these types can lose nothing but digits. */
  public static boolean isOnlyRounded(DataType from, DataType to) {
    return from.kind() == to.kind() || (isNumber(from) && isNumber(to));
  }
}
