package io.stowage.columns.text;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A regular expression with PostgreSQL's flags, matched in linear time. That rules out
 * back-references and look-around, which are errors.
 */
public final class Regex {
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[^\\\\][*+?}]\\?");

  /** What RE2 calls PostgreSQL's escapes y, Y, Z, b (a backspace) and B (a backslash). */
  private static final List<String> ESCAPES = List.of("b", "B", "z", "x08", "\\");

  private final Pattern pattern;
  private final boolean global;

  public Regex(String expression, String flags) {
    int options = Pattern.DOTALL;
    for (int flag : flags.codePoints().toArray()) {
      int caseOnly = options & Pattern.CASE_INSENSITIVE;
      options =
          switch (flag) {
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 's' -> caseOnly | Pattern.DOTALL;
            case 'n', 'm' -> caseOnly | Pattern.MULTILINE;
            case 'p' -> caseOnly;
            case 'w' -> caseOnly | Pattern.DOTALL | Pattern.MULTILINE;
            case 'g', 'q', 't' -> options;
            default ->
                throw new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"%c\"".formatted(flag));
          };
    }
    // PostgreSQL prefers the longest match, unless a quantifier asks for the shortest.
    options |= LAZY_QUANTIFIER.matcher(expression).find() ? 0 : Pattern.LONGEST_MATCH;
    try {
      String syntax = flags.contains("q") ? Pattern.quote(expression) : inRe2Syntax(expression);
      pattern = Pattern.compile(syntax, options);
    } catch (PatternSyntaxException e) {
      throw new StowageException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getMessage(), e);
    }
    global = flags.contains("g");
  }

  public boolean isFoundIn(String text) {
    return pattern.matcher(text).find();
  }

  /** A group of the first match, if there is one. */
  public Optional<String> group(String text, long group) {
    Matcher match = pattern.matcher(text);
    return 0 <= group && group <= match.groupCount() && match.find()
        ? Optional.ofNullable(match.group((int) group))
        : Optional.empty();
  }

  /** Replaces the first match, or with flag g all. {@code \1} and {@code \&} name what matched. */
  public String replace(String text, String replacement) {
    Matcher match = pattern.matcher(text);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    int next = 0;
    while (next <= text.length() && match.find(next)) {
      expand(replacement, match, result.append(text, copied, match.start()));
      copied = match.end();
      boolean empty = match.start() == copied;
      if (!global || (empty && copied == text.length())) {
        break;
      }
      next = empty ? text.offsetByCodePoints(copied, 1) : copied;
    }
    return result.append(text, copied, text.length()).toString();
  }

  private static void expand(String replacement, Matcher match, StringBuilder result) {
    for (int i = 0; i < replacement.length(); i++) {
      char here = replacement.charAt(i);
      char next = here == '\\' && i + 1 < replacement.length() ? replacement.charAt(i + 1) : ' ';
      int group = "&123456789".indexOf(next);
      if (group < 0) {
        result.append(here);
      } else if (group <= match.groupCount()) {
        result.append(Objects.requireNonNullElse(match.group(group), ""));
      }
      i += group >= 0 || next == '\\' ? 1 : 0;
    }
  }

  private static String inRe2Syntax(String expression) {
    StringBuilder result = new StringBuilder();
    boolean escaped = false;
    for (int i = 0; i < expression.length(); i++) {
      char character = expression.charAt(i);
      int known = escaped ? "yYZbB".indexOf(character) : -1;
      result.append(known < 0 ? String.valueOf(character) : ESCAPES.get(known));
      escaped = !escaped && character == '\\';
    }
    return result.toString();
  }
}
