package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.OptionalInt;

/** The rules for CHAR(n), whose values are held without their trailing spaces. */
public final class PaddedText {
  private static final Literal SPACE = Literal.text(" ");

  private PaddedText() {}

  /**
   * A CHAR(n) as the TEXT that clients and patterns see, with its spaces. Any other term stays as
   * it is.
   */
  public static BoundExpression shown(BoundExpression term) {
    return term instanceof BoundExpression.Typed(Expr text, TypeDetail.Padded(OptionalInt length))
            && length.isPresent()
        ? BoundExpression.of(
            FunctionCall.of(
                ScalarFunction.RPAD,
                DataType.TEXT,
                text,
                LiteralTyping.integer(length.getAsInt()),
                SPACE))
        : term;
  }

  /**
   * A term as it is compared with another. Against a CHAR(n), only a TEXT keeps its trailing
   * spaces.
   */
  static BoundExpression comparedWith(BoundExpression term, BoundExpression other) {
    return other.detail() instanceof TypeDetail.Padded
            && (term instanceof BoundExpression.Untyped
                || term.detail() == TypeDetail.Simple.VARCHAR)
        ? BoundExpression.of(trimmed(term))
        : term;
  }

  /** Any value as a CHAR(n) holds it. */
  static Expr trimmed(BoundExpression term) {
    return term.detail() instanceof TypeDetail.Padded
        ? term.value()
        : ExpressionSimplifier.value(
            FunctionCall.of(
                ScalarFunction.RTRIM, DataType.TEXT, TypeCoercion.to(term, DataType.TEXT), SPACE));
  }
}
