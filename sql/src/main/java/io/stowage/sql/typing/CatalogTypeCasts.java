package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;

/**
 * Casts to the types of the catalogs that are narrower than what holds them here: an {@code oid} is
 * a BIGINT of 32 bits without a sign, and a {@code "char"} is a TEXT of one byte.
 */
public final class CatalogTypeCasts {
  private static final long OIDS = 1L << Integer.SIZE;

  private CatalogTypeCasts() {}

  /** An explicit cast to any type but an array. */
  public static BoundExpression cast(BoundExpression term, PgType type) {
    if (type.is(PgBaseType.NAME)) {
      term.describeAs(PgBaseType.NAME);
      return TypeCoercion.cast(term, type.castTarget()).with(TypeDetail.NAME);
    }
    BoundExpression cast =
        type.is(PgBaseType.CHAR)
            ? singleByte(term)
            : type.isOid() ? oid(term) : TypeCoercion.cast(term, type.castTarget());
    return type.is(PgBaseType.CHAR) || type.isOid()
        ? cast.map(value -> term.isConstant() ? ExpressionSimplifier.value(value) : value)
        : cast;
  }

  /** A negative INTEGER or text stands for the oid with the same bits. */
  private static BoundExpression oid(BoundExpression term) {
    BoundExpression number = TypeCoercion.cast(term, PgBaseType.INT8.type().castTarget());
    long least = term.is(Kind.BIGINT) ? 0 : Integer.MIN_VALUE;
    return new BoundExpression.Typed(
        unless(
            isOutside(number, least, OIDS - 1),
            "OID out of range",
            ArithmeticOperatorResolver.numbers(
                ScalarFunction.BIT_AND, number.value(), Literal.bigint(OIDS - 1))),
        TypeDetail.OID);
  }

  /** The first character of a text, or the one that an INTEGER is the code of. */
  private static BoundExpression singleByte(BoundExpression term) {
    boolean isCode = term.is(Kind.INTEGER);
    if (!isCode && !(term instanceof BoundExpression.Untyped) && !term.is(Kind.TEXT)) {
      throw new StowageException(
          SqlState.CANNOT_COERCE, "cannot cast %s to \"char\"".formatted(term.typeName()));
    }
    BoundExpression text = BoundExpression.of(TypeCoercion.to(term, DataType.TEXT));
    BoundExpression code = isCode ? term : ScalarFunctionResolver.call("ascii", text);
    BoundExpression character =
        ScalarFunctionResolver.call(
            "case",
            ScalarFunctionResolver.call("=", code, BoundExpression.whole(0)),
            BoundExpression.text(""),
            ScalarFunctionResolver.call("chr", code));
    BoundExpression isBeyondAscii =
        ScalarFunctionResolver.call(
            "or",
            isOutside(code, 0, Byte.MAX_VALUE),
            ScalarFunctionResolver.call("~", text, BoundExpression.text("^\\\\[0-7]{3}$")));
    return new BoundExpression.Typed(
        unless(
            isBeyondAscii,
            "a \"char\" must be a character of ASCII, and not written in octal",
            character.value()),
        TypeDetail.SINGLE_BYTE);
  }

  /** A term as PostgreSQL reads it when it is compared or mixed with one that has this detail. */
  static BoundExpression beside(BoundExpression term, TypeDetail other) {
    boolean isUntyped = term instanceof BoundExpression.Untyped;
    if (other == TypeDetail.OID && (isUntyped || term.is(Kind.INTEGER) || term.is(Kind.SMALLINT))) {
      return cast(term, PgBaseType.OID.type());
    }
    return other == TypeDetail.SINGLE_BYTE && isUntyped ? cast(term, PgBaseType.CHAR.type()) : term;
  }

  private static BoundExpression isOutside(BoundExpression number, long least, long most) {
    return ScalarFunctionResolver.call(
        "or",
        ScalarFunctionResolver.call("<", number, BoundExpression.whole(least)),
        ScalarFunctionResolver.call(">", number, BoundExpression.whole(most)));
  }

  private static Expr unless(BoundExpression fails, String message, Expr value) {
    return ConditionalFunctionResolver.unless(fails.value(), message, value);
  }
}
