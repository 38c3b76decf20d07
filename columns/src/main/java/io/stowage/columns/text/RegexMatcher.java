package io.stowage.columns.text;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression with PostgreSQL's flags, matched in linear time. That rules out
 * back-references and look-around, which are errors.
 */
public final class RegexMatcher {
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[^\\\\][*+?}]\\?");

  /** What RE2 calls PostgreSQL's escapes y, Y, Z, b (a backspace) and B (a backslash). */
  private static final List<String> ESCAPES = List.of("b", "B", "z", "x08", "\\");

  /** The most characters of an expression, and the most instructions of its program. */
  private static final int LARGEST_PROGRAM = 20_000;

  /** A match keeps the position of every group for every instruction. */
  private static final int MOST_POSITIONS = 1 << 20;

  /**
   * A match that may take more steps than this, about a millisecond, checks for cancellation as it
   * runs.
   */
  private static final int LONG_MATCH = 100_000;

  private final Pattern pattern;
  private final long size;
  private final boolean global;

  public RegexMatcher(String expression, String flags) {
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
    if (expression.length() > LARGEST_PROGRAM) {
      throw tooComplex();
    }
    // PostgreSQL prefers the longest match, unless a quantifier asks for the shortest.
    options |= LAZY_QUANTIFIER.matcher(expression).find() ? 0 : Pattern.LONGEST_MATCH;
    try {
      String syntax = flags.contains("q") ? Pattern.quote(expression) : inRe2Syntax(expression);
      size = RegexSizeEstimator.of(syntax, LARGEST_PROGRAM);
      if (size > LARGEST_PROGRAM) {
        throw tooComplex();
      }
      pattern = Pattern.compile(syntax, options);
    } catch (PatternSyntaxException e) {
      throw new StowageException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getMessage(), e);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
    if (size * pattern.groupCount() > MOST_POSITIONS) {
      throw tooComplex();
    }
    global = flags.contains("g");
  }

  public boolean isFoundIn(String text) {
    return find(matcher(text), 0);
  }

  /** A group of the first match, if there is one. */
  public Optional<String> group(String text, long group) {
    Matcher match = matcher(text);
    return 0 <= group && group <= match.groupCount() && find(match, 0)
        ? Optional.ofNullable(groupOf(match, (int) group))
        : Optional.empty();
  }

  /**
   * Writes the text with its first match replaced, or with flag g all. {@code \1} and {@code \&}
   * name what matched.
   */
  public void replace(String text, String replacement, TextVectorBuilder out) {
    Matcher match = matcher(text);
    int copied = 0;
    int next = 0;
    while (next <= text.length() && find(match, next)) {
      write(text.substring(copied, match.start()), out);
      expand(replacement, match, out);
      copied = match.end();
      boolean empty = match.start() == copied;
      if (!global || (empty && copied == text.length())) {
        break;
      }
      next = empty ? text.offsetByCodePoints(copied, 1) : copied;
    }
    write(text.substring(copied), out);
  }

  private static void expand(String replacement, Matcher match, TextVectorBuilder out) {
    int copied = 0;
    for (int at = replacement.indexOf('\\');
        at >= 0 && at + 1 < replacement.length();
        at = replacement.indexOf('\\', at + 2)) {
      char next = replacement.charAt(at + 1);
      int group = "&123456789".indexOf(next);
      if (group >= 0 || next == '\\') {
        write(replacement.substring(copied, group >= 0 ? at : at + 1), out);
        copied = at + 2;
      }
      if (0 <= group && group <= match.groupCount()) {
        write(Objects.requireNonNullElse(groupOf(match, group), ""), out);
      }
    }
    write(replacement.substring(copied), out);
  }

  private static void write(String text, TextVectorBuilder out) {
    Utf8Slice.of(text).writeTo(out);
  }

  private Matcher matcher(String text) {
    return pattern.matcher(size * text.length() > LONG_MATCH ? new CancellableText(text) : text);
  }

  /**
   * The library recurses along a sequence of optional parts. A worker's threads have enough stack
   * for that.
   */
  private static boolean find(Matcher match, int from) {
    RowSizeAndCancellationGuard.checkCancelled();
    try {
      return match.find(from);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
  }

  /** Finding a group runs the match again. */
  private static @Nullable String groupOf(Matcher match, int group) {
    try {
      return match.group(group);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
  }

  private static StowageException tooComplex() {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the regular expression is too complex; use a shorter one, or smaller counts");
  }

  /** Makes a match cancellable, by checking whenever the library reads a character. */
  private record CancellableText(String text) implements CharSequence {
    @Override
    public char charAt(int index) {
      RowSizeAndCancellationGuard.checkCancelled();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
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
