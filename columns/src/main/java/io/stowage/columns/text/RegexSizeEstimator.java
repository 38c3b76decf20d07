package io.stowage.columns.text;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Estimates the size of a regular expression's program before it is compiled. A counted repetition
 * is compiled as copies, so the 20 characters of {@code ((a{999}){999}){999}} would make a billion
 * instructions.
 */
final class RegexSizeEstimator {
  /** Quoted text, an escape, a bracket expression, a count, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<quoted> \\\\Q .*? (?: \\\\E | \\z ) )
          | \\\\[xpP] \\{ \\^? \\w*+ \\} | \\\\ .
          | \\[ \\^?+ \\]?+ (?: \\[: \\^? [a-z]++ :\\] | \\\\ . | [^\\]] )*+ \\]
          | \\{ (?<least>\\d{1,4}) (?: , (?<most>\\d{1,4})? )? \\}
          | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private RegexSizeEstimator() {}

  /** About how many instructions there will be. It stops counting once they exceed a limit. */
  static long of(String expression, long limit) {
    Deque<Long> groupStarts = new ArrayDeque<>();
    long total = 0;
    long lastStart = 0;
    for (Matcher token = TOKEN.matcher(expression); total <= limit && token.find(); ) {
      String text = token.group();
      if (token.group("least") != null) {
        String most = token.group("most") == null ? token.group("least") : token.group("most");
        total = lastStart + (total - lastStart + 1) * Math.max(1, Long.parseLong(most));
        continue;
      }
      switch (text) {
        case "(" -> groupStarts.push(total);
        case ")" -> lastStart = groupStarts.isEmpty() ? 0 : groupStarts.pop();
        case "*", "+", "?" -> {}
        default -> lastStart = total;
      }
      total += token.group("quoted") == null ? 1 : text.length();
    }
    return total;
  }
}
