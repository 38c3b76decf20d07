package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * The rules for CHAR, whose trailing spaces are shown but do not count. A CHAR(n) is held without
 * them, so {@code code = 'AB '} becomes {@code code = 'AB'}, and {@code SELECT code} becomes {@code
 * SELECT rpad(code, 4)}. A CHAR of any length, such as {@code coalesce(code, 'none')}, is held with
 * its own, and is trimmed wherever it is compared or becomes a TEXT.
 */
public final class PaddedText {
  private static final Literal SPACE = Literal.text(" ");

  /** It sorts before every character. */
  private static final Literal END = Literal.text("\0");

  private PaddedText() {}

  public static boolean isPadded(BoundExpression term) {
    return term instanceof BoundExpression.Typed(Expr expr, _) && isPadded(expr.type());
  }

  static boolean isPadded(DataType type) {
    return type instanceof CharacterType character && character.padded();
  }

  /**
   * A CHAR as the TEXT that clients and patterns see, with its spaces. Any other term stays as it
   * is.
   */
  public static BoundExpression shown(BoundExpression term) {
    return isPadded(term) ? BoundExpression.of(shown(term.value())) : term;
  }

  static Expr shown(Expr padded) {
    Expr text = DeclaredTypeCasts.asHeld(padded);
    if (!(padded.type() instanceof CharacterType(_, OptionalInt length) && length.isPresent())) {
      return text;
    }
    // Another program may have put a longer value into an Iceberg table, and that is not cut.
    Expr atLeast =
        FunctionCall.of(
            ScalarFunction.GREATEST,
            DataType.INTEGER,
            LiteralTyping.integer(length.getAsInt()),
            FunctionCall.of(ScalarFunction.LENGTH, DataType.INTEGER, text));
    return ScalarFunctionResolver.foldIfConstant(
        FunctionCall.of(ScalarFunction.RPAD, DataType.TEXT, text, atLeast, SPACE));
  }

  /** A value as it is sent to a client: of its own type, but with a CHAR's spaces. */
  public static Expr sent(BoundExpression term) {
    Expr value = term.value();
    return isPadded(term) ? DeclaredTypeCasts.relabeled(shown(value), value.type()) : value;
  }

  /**
   * A text in the type in which it is compared with another: as a CHAR, or else as a TEXT. Against
   * a CHAR, only a TEXT keeps its trailing spaces.
   */
  static BoundExpression asOperand(BoundExpression term, BoundExpression other) {
    boolean areChars =
        (isPadded(term) && (isPadded(other) || adapts(other))) || (isPadded(other) && adapts(term));
    if (areChars && isPadded(term)) {
      return term;
    }
    return areChars || isPadded(term) || adapts(term)
        ? BoundExpression.of(TypeCoercion.to(term, areChars ? CharacterType.BPCHAR : DataType.TEXT))
        : term;
  }

  /** A term whose bytes are compared as it is with another. */
  static BoundExpression comparedWith(BoundExpression term, BoundExpression other) {
    BoundExpression operand = isPadded(other) && adapts(term) ? asOperand(term, other) : term;
    return isPadded(operand) ? BoundExpression.of(trimmed(operand.value())) : operand;
  }

  static boolean isVarchar(BoundExpression term) {
    return term instanceof BoundExpression.Typed(Expr expr, _)
        && expr.type().unmodified().equals(CharacterType.VARCHAR);
  }

  private static boolean adapts(BoundExpression term) {
    return term instanceof BoundExpression.Untyped || isVarchar(term);
  }

  /**
   * The least or greatest of CHARs without a length, which {@code pick} chooses by comparing bytes.
   * A space sorts after a tab, so they are compared with a mark before their trailing spaces.
   */
  static Expr extreme(List<Expr> values, Function<List<Expr>, Expr> pick) {
    Expr marked = pick.apply(values.stream().map(PaddedText::marked).toList());
    return FunctionCall.of(ScalarFunction.REPLACE, DataType.TEXT, marked, END, Literal.text(""));
  }

  private static Expr marked(Expr text) {
    Expr trimmed = trimmed(text);
    Expr spaces =
        FunctionCall.of(
            ScalarFunction.SUBSTRING,
            DataType.TEXT,
            text,
            ArithmeticOperatorResolver.numbers(
                ScalarFunction.ADD,
                FunctionCall.of(ScalarFunction.LENGTH, DataType.INTEGER, trimmed),
                LiteralTyping.integer(1)));
    return FunctionCall.of(ScalarFunction.CONCAT, DataType.TEXT, trimmed, END, spaces);
  }

  /** A text without trailing spaces. A CHAR(n) stays as it is. */
  static Expr trimmed(Expr text) {
    return isPadded(text.type()) && !text.type().equals(CharacterType.BPCHAR)
        ? text
        : ScalarFunctionResolver.foldIfConstant(
            FunctionCall.of(ScalarFunction.RTRIM, DataType.TEXT, text, SPACE));
  }
}
