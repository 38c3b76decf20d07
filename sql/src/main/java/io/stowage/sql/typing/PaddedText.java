package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgBaseType;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * The rules for CHAR(n), whose trailing spaces are shown but do not count. With a length, a value
 * is held without them. Without one, as for {@code coalesce(code, 'none')}, each value is held with
 * its own, and is trimmed wherever it is compared or becomes a TEXT.
 */
public final class PaddedText {
  private static final Literal SPACE = Literal.text(" ");

  /** It sorts before every character. */
  private static final Literal END = Literal.text("\0");

  private PaddedText() {}

  /**
   * A CHAR(n) as the TEXT that clients and patterns see, with its spaces. Any other term stays as
   * it is.
   */
  public static BoundExpression shown(BoundExpression term) {
    return term
            instanceof BoundExpression.Typed(Expr text, TypeDetail.Padded(OptionalInt length, _))
        ? BoundExpression.of(
            length.isEmpty()
                ? text
                : FunctionCall.of(
                    ScalarFunction.RPAD,
                    DataType.TEXT,
                    text,
                    atLeast(length.getAsInt(), text),
                    SPACE))
        : term;
  }

  /**
   * A term as it is compared with another. Against a CHAR(n), only a TEXT keeps its trailing
   * spaces.
   */
  static BoundExpression comparedWith(BoundExpression term, BoundExpression other) {
    if (other.detail() instanceof TypeDetail.Padded) {
      term.describeAs(PgBaseType.BPCHAR);
    }
    return holdsSpaces(term) || (adapts(term) && other.detail() instanceof TypeDetail.Padded)
        ? BoundExpression.of(trimmed(term))
        : term;
  }

  /**
   * Describes a parameter that becomes a CHAR or a VARCHAR as one. Its later uses have that type,
   * and a driver may declare it so. As a TEXT it would compare otherwise.
   */
  static void describeAs(BoundExpression term, TypeDetail detail) {
    if (detail instanceof TypeDetail.Padded) {
      term.describeAs(PgBaseType.BPCHAR);
    } else if (detail == TypeDetail.Simple.VARCHAR) {
      term.describeAs(PgBaseType.VARCHAR);
    }
  }

  /** A text in the type in which it is compared with another: as a CHAR, or else as a TEXT. */
  static BoundExpression asOperand(BoundExpression term, BoundExpression other) {
    if (term.detail() instanceof TypeDetail.Padded) {
      return adapts(other) || other.detail() instanceof TypeDetail.Padded
          ? term
          : BoundExpression.of(trimmed(term));
    }
    return adapts(term)
        ? BoundExpression.of(term.value())
            .with(
                other.detail() instanceof TypeDetail.Padded
                    ? TypeDetail.Padded.ANY_LENGTH
                    : TypeDetail.Simple.NONE)
        : term;
  }

  private static boolean adapts(BoundExpression term) {
    return term instanceof BoundExpression.Untyped || term.detail() == TypeDetail.Simple.VARCHAR;
  }

  /** Another program may have put a longer value into an Iceberg table, and that is not cut. */
  private static Expr atLeast(int length, Expr text) {
    return FunctionCall.of(
        ScalarFunction.GREATEST,
        DataType.INTEGER,
        LiteralTyping.integer(length),
        FunctionCall.of(ScalarFunction.LENGTH, DataType.INTEGER, text));
  }

  /** Whether it is a CHAR without a length. */
  public static boolean holdsSpaces(BoundExpression term) {
    return term.detail().equals(TypeDetail.Padded.ANY_LENGTH);
  }

  /** A value for a CHAR column. A parameter is read as a CHAR alone, and not also as a TEXT. */
  static Expr written(BoundExpression term, OptionalInt length) {
    term.describeAs(PgBaseType.BPCHAR);
    return held(
        term instanceof BoundExpression.Untyped untyped
            ? BoundExpression.Untyped.of(untyped.text())
            : term,
        length);
  }

  /** Any value as a CHAR of this length holds it. */
  static Expr held(BoundExpression term, OptionalInt length) {
    if (length.isPresent()) {
      return trimmed(term);
    }
    return term.detail() instanceof TypeDetail.Padded
        ? ScalarFunctionResolver.foldIfConstant(shown(term).value())
        : TypeCoercion.to(term, DataType.TEXT);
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
    Expr trimmed = trimmed(BoundExpression.of(text));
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

  /** Any value as a text without trailing spaces. */
  static Expr trimmed(BoundExpression term) {
    if (term.detail() instanceof TypeDetail.Padded && !holdsSpaces(term)) {
      return term.value();
    }
    Expr text = holdsSpaces(term) ? term.value() : TypeCoercion.to(term, DataType.TEXT);
    return ScalarFunctionResolver.foldIfConstant(
        FunctionCall.of(ScalarFunction.RTRIM, DataType.TEXT, text, SPACE));
  }
}
