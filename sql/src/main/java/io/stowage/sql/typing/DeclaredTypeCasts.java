package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.RoundedTimeType;
import java.util.OptionalInt;

/**
 * Conversions from and to the types that are {@linkplain DataType#heldAs held as} another. A CAST
 * between types that are held alike only changes the label, and the optimizer sees through it. So
 * whatever changes a value is a function of its own: {@code t::jsonb} is {@code
 * CAST(json_normalize(t) AS JSONB)}.
 */
public final class DeclaredTypeCasts {
  private DeclaredTypeCasts() {}

  static boolean apply(DataType from, DataType to) {
    return !from.equals(from.heldAs())
        || !to.equals(to.heldAs())
        || from instanceof ArrayType
        || to instanceof ArrayType;
  }

  /** As an assignment does it. */
  static Expr convert(Expr value, DataType to) {
    DataType from = value.type();
    if (from.equals(to)) {
      return value;
    }
    if (from instanceof ArrayType || to instanceof ArrayType) {
      return ArrayTyping.convert(value, to);
    }
    if (PaddedText.isPadded(from) && to.equals(CharacterType.BPCHAR)) {
      return relabeled(PaddedText.shown(value), to);
    }
    Expr source = PaddedText.isPadded(from) ? PaddedText.trimmed(value) : value;
    if (from.equals(DataType.JSONB) && to.isInteger()) {
      // Its number may have places, and is rounded as a NUMERIC is.
      source = convert(value, NumericType.PLAIN);
    }
    Expr held = TypeCoercion.to(asHeld(source), to.heldAs());
    if (to.isJson() && !(from.isJson() && to.equals(DataType.JSON))) {
      ScalarFunction check =
          to.equals(DataType.JSON) ? ScalarFunction.JSON_CHECK : ScalarFunction.JSON_NORMALIZE;
      return relabeled(folded(check, DataType.TEXT, held), to);
    }
    return holdsAllOf(to, from) ? relabeled(held, to) : folded(ScalarFunction.FIT, to, held);
  }

  /** An explicit cast, which unlike an assignment cuts off a text that is too long. */
  static Expr cast(BoundExpression term, DataType to) {
    if (!(to instanceof CharacterType(boolean padded, OptionalInt length))
        || length.isEmpty()
        || (term instanceof BoundExpression.Typed(Expr expr, _) && holdsAllOf(to, expr.type()))) {
      return TypeCoercion.to(
          to.equals(DataType.BYTEA) || to.isJson() ? PaddedText.shown(term) : term, to);
    }
    Expr whole =
        term instanceof BoundExpression.Untyped untyped
            ? untyped.as(to.unmodified())
            : TypeCoercion.to(term, DataType.TEXT);
    Expr cut =
        folded(ScalarFunction.LEFT, DataType.TEXT, whole, LiteralTyping.integer(length.getAsInt()));
    return relabeled(padded ? PaddedText.trimmed(cut) : cut, to);
  }

  /** As in PostgreSQL, a function's result has no declared length or places. */
  public static BoundExpression unmodified(BoundExpression term) {
    return term.map(value -> convert(value, value.type().unmodified()));
  }

  /** Whether every value of one type is, as it is held, the same value of the other. */
  public static boolean keepsEveryValue(DataType from, DataType to) {
    return from.equals(to)
        || (from.heldAs().equals(to.heldAs())
            && !PaddedText.isPadded(from)
            && !PaddedText.isPadded(to)
            && !to.isJson()
            && holdsAllOf(to, from));
  }

  /** The same value in the type that it is held as. */
  public static Expr asHeld(Expr value) {
    return relabeled(value, value.type().heldAs());
  }

  /** The same value in a type that is held alike, and must have it among its own. */
  public static Expr relabeled(Expr value, DataType to) {
    if (value.type().equals(to)) {
      return value;
    }
    return value instanceof Literal literal
        ? new Literal(literal.value(), to)
        : FunctionCall.of(ScalarFunction.CAST, to, value);
  }

  /** Whether no value has to be checked or changed, once it is held as the other type's are. */
  public static boolean holdsAllOf(DataType to, DataType from) {
    return switch (to) {
      case CharacterType(boolean padded, OptionalInt length) when length.isPresent() ->
          from instanceof CharacterType other
              && (other.padded() || !padded)
              && other.length().orElse(Integer.MAX_VALUE) <= length.getAsInt();
      case RoundedTimeType(_, int places) ->
          places
              >= (from instanceof RoundedTimeType other
                  ? other.places()
                  : RoundedTimeType.MOST_PLACES);
      case ArrayType(DataType element) ->
          from instanceof ArrayType other && keepsEveryValue(other.element(), element);
      default -> true;
    };
  }

  private static Expr folded(ScalarFunction function, DataType type, Expr... arguments) {
    return ScalarFunctionResolver.foldIfConstant(FunctionCall.of(function, type, arguments));
  }
}
