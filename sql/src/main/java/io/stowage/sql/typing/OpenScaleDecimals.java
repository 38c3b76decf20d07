package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.ParsedTypeName;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.List;

/**
 * The rules for a NUMERIC whose scale the user did not write. PostgreSQL keeps all its digits. Here
 * it has a fixed scale that leaves room for more than it usually has, and a value that needs still
 * more is an error.
 */
public final class OpenScaleDecimals {
  /** It holds the 15 digits of any DOUBLE from 1e-6 to 1e18. */
  private static final DataType OF_DOUBLE = DataType.decimal(DataType.MAX_PRECISION, 20);

  private static final DataType PRODUCT = DataType.decimal(DataType.MAX_PRECISION, 20);

  private OpenScaleDecimals() {}

  /** The type of a table's column that is made of an expression of this type. */
  public static DataType columnFor(DataType computed) {
    return DecimalTypeRules.widest(computed);
  }

  /** {@code term::numeric}. */
  static BoundExpression cast(BoundExpression term) {
    Expr expr = TypeCoercion.typedLike(term, ParsedTypeName.BARE_DECIMAL);
    if (expr.type().isInteger() || expr.type().kind() == DataType.Kind.DECIMAL) {
      return BoundExpression.of(TypeCoercion.to(expr, DecimalTypeRules.typeOf(expr)))
          .with(TypeDetail.openScale(List.of(term), Math::max));
    }
    DataType usual = expr.type().isFloatingPoint() ? OF_DOUBLE : ParsedTypeName.BARE_DECIMAL;
    DataType type =
        expr instanceof Literal(Value value, DataType from) && !value.equals(Value.NULL)
            ? LiteralTyping.decimalType(ValueTextFormat.format(from, value)).orElse(usual)
            : usual;
    return new BoundExpression.Typed(
        exactly(BoundExpression.of(expr), type), new TypeDetail.OpenScale(0));
  }

  /** Converts to a DECIMAL type, and fails for a value that would have to be rounded. */
  static Expr exactly(BoundExpression term, DataType type) {
    Expr expr = TypeCoercion.typedLike(term, type);
    boolean mayRound =
        expr.type().isFloatingPoint()
            || expr.type().equals(DataType.TEXT)
            || expr.type().scale() > type.scale();
    if (!mayRound) {
      return TypeCoercion.to(expr, type);
    }
    Expr cast = FunctionCall.of(ScalarFunction.EXACT_CAST, type, expr);
    return expr instanceof Literal ? ExpressionSimplifier.value(cast) : cast;
  }

  /**
   * What is left of {@code x::numeric} if it is about to be rounded to so many places anyway: just
   * {@code x}.
   */
  static Expr beforeRounding(Expr number, long places) {
    return number instanceof FunctionCall cast
            && cast.function() == ScalarFunction.EXACT_CAST
            && 0 <= places
            && places < cast.type().scale()
        ? FunctionCall.of(
            ScalarFunction.CAST,
            DataType.decimal(DataType.MAX_PRECISION, (int) places),
            cast.argument(0))
        : number;
  }

  /** Its text, without the trailing zeros that only its type has. */
  static Expr text(BoundExpression number) {
    Expr text = TypeCoercion.to(number.value(), DataType.TEXT);
    int fewest = TypeDetail.fewestPlaces(number);
    int spare = number.value().type().scale() - fewest;
    if (spare == 0) {
      return text;
    }
    Expr trimmed =
        call(
            ScalarFunction.CONCAT,
            call(ScalarFunction.LEFT, text, LiteralTyping.integer(-spare)),
            call(
                ScalarFunction.RTRIM,
                call(ScalarFunction.RIGHT, text, LiteralTyping.integer(spare)),
                Literal.text("0")));
    return fewest > 0 ? trimmed : call(ScalarFunction.RTRIM, trimmed, Literal.text("."));
  }

  private static Expr call(ScalarFunction function, Expr text, Expr argument) {
    return FunctionCall.of(function, DataType.TEXT, text, argument);
  }

  /**
   * The places of two open scales are more than a product can have. It keeps enough for ten digits
   * of each.
   */
  static BoundExpression product(BoundExpression product) {
    return product instanceof BoundExpression.Typed(FunctionCall call, TypeDetail.OpenScale detail)
            && call.type().scale() < PRODUCT.scale()
            && call.type().scale()
                < call.argument(0).type().scale() + call.argument(1).type().scale()
        ? new BoundExpression.Typed(
            new FunctionCall(call.function(), call.arguments(), PRODUCT), detail)
        : product;
  }
}
