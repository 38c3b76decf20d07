package io.stowage.model.expr;

import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stored expressions are SQL in which {@code $n} stands for a column, so that it can be renamed.
 */
public final class SqlPlaceholders {
  private static final Pattern QUOTED_OR_PLACEHOLDER =
      Pattern.compile("'[^']*'|\"[^\"]*\"|(?<![\\w$])\\$(\\d+)");

  private SqlPlaceholders() {}

  /** The SQL with each {@code $n} replaced, unless that is within quotes. */
  public static String replace(String sql, IntFunction<String> ofNumber) {
    return QUOTED_OR_PLACEHOLDER
        .matcher(sql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) == null
                        ? match.group()
                        : ofNumber.apply(Integer.parseInt(match.group(1)))));
  }
}
