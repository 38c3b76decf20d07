package io.stowage.model.layout;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.time.LocalDate;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How the functions differ between cluster versions 4 and 5. A {@link Subpartitioning} outlives the
 * release that declared it, and so do the values that its files record: {@code substring('DEU-1'
 * FROM '(DE|DEU).*')} was {@code DE}, and is {@code DEU}.
 */
public final class FunctionHistory {

  private static final Set<ScalarFunction> JSON_WITHOUT_SPACES_AROUND =
      Set.of(
          ScalarFunction.JSON_NORMALIZE,
          ScalarFunction.JSON_FIELD,
          ScalarFunction.JSON_ELEMENT,
          ScalarFunction.JSONB_ELEMENT,
          ScalarFunction.JSON_PATH_STEP);
  private static final Pattern UNCHANGED_FORMAT =
      Pattern.compile(
          "(?:YYYY|IYYY|YY|Q|MM|IW|WW|DD|HH24|MI|[-/_ :.])*+", Pattern.CASE_INSENSITIVE);
  private static final Pattern CHANGED_ZONE =
      Pattern.compile("MSK|EST5EDT|CST6CDT|MST7MDT|PST8PDT", Pattern.CASE_INSENSITIVE);

  private FunctionHistory() {}

  /** Whether a node of version 4 may give it another value. */
  public static boolean hasChanged(Expr expr) {
    return isCorrected(expr) || anyCall(expr, FunctionHistory::readsDate);
  }

  /** Whether a node of version 4 may have given one of these values where the present differs. */
  static boolean mayBeFormer(Expr expr, Stream<Value> values) {
    if (isCorrected(expr) || !showsYearAsRead(expr)) {
      return hasChanged(expr);
    }
    // Of the dates, only those of six digits differ: '240115' was a day of the year 2401.
    return values.anyMatch(
        value -> value instanceof Value.Whole(long time) && yearOf(time, expr.type()) % 100 <= 12);
  }

  private static boolean readsDate(FunctionCall call) {
    return (call.function() == ScalarFunction.CAST
            || call.function() == ScalarFunction.CAST_IN_ZONE)
        && call.type().isDateOrTime()
        && call.argument(0).type().equals(DataType.TEXT);
  }

  /** Whether it is a date that is read from a text, and then at most truncated. */
  private static boolean showsYearAsRead(Expr expr) {
    if (!(expr instanceof FunctionCall call) || !call.type().isDateOrTime()) {
      return false;
    }
    if (readsDate(call)) {
      return !hasChanged(call.argument(0));
    }
    return (call.function() == ScalarFunction.CAST || call.function() == ScalarFunction.DATE_TRUNC)
        && showsYearAsRead(call.arguments().getLast());
  }

  private static int yearOf(long time, DataType type) {
    long day = type.equals(DataType.DATE) ? time : Math.floorDiv(time, TimeUnit.DAYS.toMicros(1));
    return LocalDate.ofEpochDay(day).getYear();
  }

  private static boolean isCorrected(Expr expr) {
    return anyCall(
        expr,
        call ->
            switch (call.function()) {
              case REGEXP_LIKE, REGEXP_REPLACE, REGEXP_SUBSTR -> true;
              case ROUND, TRUNC -> call.type().isFloatingPoint() && call.arguments().size() > 1;
              case JSON_TEXT ->
                  !(call.argument(0) instanceof FunctionCall json
                      && JSON_WITHOUT_SPACES_AROUND.contains(json.function()));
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

  public static boolean anyCall(Expr expr, Predicate<FunctionCall> test) {
    return expr instanceof FunctionCall call
        && (test.test(call) || call.arguments().stream().anyMatch(part -> anyCall(part, test)));
  }
}
