package io.stowage.model.plan;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * The two comparisons that a test for a prefix implies. A text that starts with {@code 'ab'} is at
 * least {@code 'ab'}, and less than {@code 'ab'} followed by the last character of Unicode.
 */
final class PrefixBounds {
  private static final Literal LAST = Literal.text(Character.toString(Character.MAX_CODE_POINT));
  private static final Literal LAST_BUT_ONE =
      Literal.text(Character.toString(Character.MAX_CODE_POINT - 1));

  private PrefixBounds() {}

  /** The bounds of {@code starts_with} or LIKE. Any other test stands for itself. */
  static List<Expr> of(Expr test) {
    if (test instanceof FunctionCall call && call.function() == ScalarFunction.STARTS_WITH) {
      return between(call.argument(0), call.argument(1));
    }
    if (test instanceof FunctionCall call
        && call.function() == ScalarFunction.LIKE
        && !startsWithWildcard(call.argument(1))) {
      Expr prefix = call.argument(1);
      for (Expr special : List.of(Literal.text("%"), Literal.text("_"), call.argument(2))) {
        prefix =
            FunctionCall.of(
                ScalarFunction.SPLIT_PART, DataType.TEXT, prefix, special, Literal.bigint(1));
      }
      return between(call.argument(0), prefix);
    }
    return List.of(test);
  }

  private static boolean startsWithWildcard(Expr pattern) {
    return switch (pattern) {
      case Literal(Value.Text(String text), _) -> text.startsWith("%") || text.startsWith("_");
      case FunctionCall call -> !call.arguments().isEmpty() && startsWithWildcard(call.argument(0));
      case ColumnOrLiteral _ -> false;
    };
  }

  private static List<Expr> between(Expr text, Expr prefix) {
    Expr point = withoutLast(text);
    Expr low = withoutLast(prefix);
    return List.of(
        FunctionCall.predicate(ScalarFunction.GREATER_OR_EQUAL, point, low),
        FunctionCall.predicate(
            ScalarFunction.LESS,
            point,
            FunctionCall.of(ScalarFunction.CONCAT, DataType.TEXT, low, LAST)));
  }

  /** The upper bound would not hold for a text that has the last character itself. */
  private static Expr withoutLast(Expr text) {
    return FunctionCall.of(ScalarFunction.REPLACE, DataType.TEXT, text, LAST, LAST_BUT_ONE);
  }
}
