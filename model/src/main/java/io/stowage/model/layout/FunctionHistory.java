package io.stowage.model.layout;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * How the functions differ between cluster versions 4 and 5. A {@link Subpartitioning} outlives the
 * release that declared it, and so do the values that its files record: {@code substring('DEU-1'
 * FROM '(DE|DEU).*')} was {@code DE}, and is {@code DEU}.
 */
public final class FunctionHistory {
  public static final Set<ScalarFunction> ADDED =
      Set.of(
          ScalarFunction.EXACT_CAST,
          ScalarFunction.ROUNDED_MULTIPLY,
          ScalarFunction.ROUNDED_DIVIDE,
          ScalarFunction.LOG,
          ScalarFunction.VARIANCE_TEXT,
          ScalarFunction.STDDEV_TEXT,
          ScalarFunction.JSON_KEY,
          ScalarFunction.JSON_SORT_KEY,
          ScalarFunction.JSONB_ELEMENT,
          ScalarFunction.REFUSE);

  private static final Pattern UNCHANGED_FORMAT =
      Pattern.compile(
          "(?:YYYY|IYYY|YY|Q|MM|IW|WW|DD|HH24|MI|[-/_ :.])*+", Pattern.CASE_INSENSITIVE);
  private static final Pattern CHANGED_ZONE =
      Pattern.compile("MSK|EST5EDT|CST6CDT|MST7MDT|PST8PDT", Pattern.CASE_INSENSITIVE);

  private FunctionHistory() {}

  /** Whether a node of version 4 cannot compute it. */
  public static boolean isNew(Expr expr) {
    return anyCall(
        expr,
        call ->
            switch (call.function()) {
              case SQRT, LN, POWER -> call.argument(0).type().kind() == DataType.Kind.DECIMAL;
              default -> ADDED.contains(call.function());
            });
  }

  /** Whether a node of version 4 may give it another value. */
  public static boolean hasChanged(Expr expr) {
    return anyCall(
        expr,
        call ->
            switch (call.function()) {
              case REGEXP_LIKE, REGEXP_REPLACE, REGEXP_SUBSTR -> true;
              case ROUND, TRUNC -> call.type().isFloatingPoint() && call.arguments().size() > 1;
              case TO_CHAR -> !hasConstant(call, UNCHANGED_FORMAT);
              case TO_LOCAL_TIME, FROM_LOCAL_TIME, CAST_IN_ZONE, ADD_IN_ZONE ->
                  hasConstant(call, CHANGED_ZONE);
              default -> false;
            });
  }

  private static boolean hasConstant(FunctionCall call, Pattern pattern) {
    return call.arguments().stream()
        .anyMatch(
            argument ->
                argument instanceof Literal(Value.Text(String text), _)
                    && pattern.matcher(text).matches());
  }

  private static boolean anyCall(Expr expr, Predicate<FunctionCall> test) {
    return expr instanceof FunctionCall call
        && (test.test(call) || call.arguments().stream().anyMatch(part -> anyCall(part, test)));
  }
}
