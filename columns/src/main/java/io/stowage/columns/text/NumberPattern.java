package io.stowage.columns.text;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A pattern of {@code to_char} for numbers, such as {@code FM9,990.00}.
 *
 * @param parts its keywords in upper case, and its other text after a double quote
 * @param wholeDigits the places before the point
 * @param firstZero the place from which leading zeros are written, or -1
 * @param zeros how many places there are up to the last 0
 * @param shift the power of ten by which V multiplies
 */
record NumberPattern(
    List<String> parts, int wholeDigits, int places, int firstZero, int zeros, int shift) {
  private static final int LONGEST = 10_000;
  private static final String KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|[09,.BCDGLSV]";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(%s|%s)|\"((?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(.)"
              .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT)));

  /** For some keywords, those that must not come before them. */
  private static final Map<String, List<String>> EXCLUDED =
      Map.of(
          "9",
          List.of("PR"),
          "0",
          List.of("PR"),
          ".",
          List.of(".", "V"),
          "V",
          List.of("."),
          "S",
          List.of("S", "MI", "PL", "SG", "PR"),
          "MI",
          List.of("S"),
          "PL",
          List.of("S"),
          "SG",
          List.of("S"),
          "PR",
          List.of("S", "MI", "PL", "SG"),
          "EEEE",
          List.of("B", "FM", "S", "MI", "PL", "SG", "PR", "RN", "rn", "V"));

  static NumberPattern parse(String pattern) {
    if (pattern.length() > LONGEST) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a number's pattern may have %d characters at most".formatted(LONGEST));
    }
    List<String> parts = TOKEN.matcher(pattern).results().map(NumberPattern::part).toList();
    Set<String> seen = new HashSet<>();
    int whole = 0;
    int places = 0;
    int firstZero = -1;
    int zeros = 0;
    int shift = 0;
    for (String part : parts) {
      if (!Collections.disjoint(seen, EXCLUDED.getOrDefault(part, List.of()))
          || (seen.contains("EEEE") && !part.startsWith("\""))) {
        throw new StowageException(
            SqlState.SYNTAX_ERROR,
            "%s does not go with what precedes it in the pattern %s".formatted(part, pattern));
      }
      if (part.equals("9") && seen.contains("V")) {
        shift++;
      } else if (part.equals("9") || part.equals("0")) {
        if (seen.contains(".")) {
          places++;
        } else {
          firstZero = firstZero < 0 && part.equals("0") ? whole : firstZero;
          whole++;
        }
        zeros = part.equals("0") ? whole + places : zeros;
      }
      seen.add(part);
    }
    return new NumberPattern(parts, whole + shift, places, firstZero, zeros, shift);
  }

  /** The locale is C, so D and G are a point and a comma. */
  private static String part(MatchResult token) {
    if (token.group(1) == null) {
      return "\""
          + (token.group(2) == null
              ? token.group(3)
              : token.group(2).replaceAll("(?s)\\\\(.)", "$1"));
    }
    return switch (token.group(1)) {
      case "D", "d" -> ".";
      case "G", "g" -> ",";
      case "th", "rn" -> token.group(1);
      default -> token.group(1).toUpperCase(Locale.ROOT);
    };
  }

  boolean has(String keyword) {
    return parts.contains(keyword);
  }

  /** Whether S has one of the places before the point after it. */
  boolean hasLeadingSign() {
    return has("S")
        && !parts.subList(0, parts.indexOf("S")).contains(".")
        && parts.stream()
            .skip(parts.indexOf("S"))
            .takeWhile(part -> !part.equals(".") && !part.equals("V"))
            .anyMatch(part -> part.equals("9") || part.equals("0"));
  }
}
