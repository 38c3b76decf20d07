package io.stowage.columns.text;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression of PostgreSQL. RE2 finds its matches in linear time, which rules out
 * back-references and look-around, and {@link RegexDissector} finds its groups.
 */
public final class RegexMatcher {

  /** The most characters of an expression, and the most instructions of its program. */
  private static final int LARGEST_PROGRAM = 20_000;

  /** The work of finding the groups grows with their number times the size of the program. */
  private static final int MOST_POSITIONS = 1 << 20;

  /**
   * A match that may take more steps than this, about a millisecond, checks for cancellation as it
   * runs.
   */
  private static final int LONG_MATCH = 100_000;

  private final Pattern pattern;
  private final RegexNode tree;
  private final int groupCount;
  private final boolean prefersShortest;
  private final long size;
  private final boolean global;

  public RegexMatcher(String expression, String flags) {
    if (expression.length() > LARGEST_PROGRAM) {
      throw tooComplex();
    }
    try {
      RegexParser parser = new RegexParser(expression, flags);
      tree = parser.parse();
      groupCount = parser.groups();
      prefersShortest = tree.preference() == RegexNode.Preference.SHORTEST;
      StringBuilder re2 = new StringBuilder();
      tree.writeTo(re2);
      String syntax = re2.toString();
      size = RegexSizeEstimator.of(syntax, LARGEST_PROGRAM);
      if (size > LARGEST_PROGRAM) {
        throw tooComplex();
      }
      pattern = Pattern.compile(syntax, prefersShortest ? 0 : Pattern.LONGEST_MATCH);
    } catch (PatternSyntaxException e) {
      throw new StowageException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getMessage(), e);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
    if (size * groupCount > MOST_POSITIONS) {
      throw tooComplex();
    }
    global = flags.contains("g");
  }

  public boolean hasGroups() {
    return groupCount > 0;
  }

  public boolean isFoundIn(String text) {
    return find(matcher(text), 0);
  }

  /** A group of the first match, if there is one. */
  public Optional<String> group(String text, long group) {
    Matcher match = matcher(text);
    return 0 <= group && group <= groupCount && find(match, 0)
        ? Optional.ofNullable(new Match(text, match).group((int) group))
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
      Match found = new Match(text, match);
      expand(replacement, found, out);
      copied = found.end;
      boolean empty = match.start() == copied;
      if (!global || (empty && copied == text.length())) {
        break;
      }
      next = empty ? text.offsetByCodePoints(copied, 1) : copied;
    }
    write(text.substring(copied), out);
  }

  private static void expand(String replacement, Match match, TextVectorBuilder out) {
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
      if (group >= 0) {
        write(Objects.requireNonNullElse(match.group(group), ""), out);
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
    return withinStack(() -> match.find(from));
  }

  /** A match that RE2 has found, with the end and the groups that PostgreSQL gives it. */
  private final class Match {
    private final String text;
    private final int start;
    private final int end;
    private @Nullable Map<Integer, String> groups;

    Match(String text, Matcher found) {
      this.text = text;
      this.start = found.start();
      this.end =
          prefersShortest
              ? withinStack(
                  () -> new RegexDissector(text, found.start(), found.end()).shortestEnd(tree))
              : found.end();
    }

    @Nullable String group(int number) {
      if (number == 0) {
        return text.substring(start, end);
      }
      if (groups == null) {
        groups = withinStack(() -> new RegexDissector(text, start, end).groups(tree));
      }
      return groups.get(number);
    }
  }

  private static <T> T withinStack(Supplier<T> work) {
    try {
      return work.get();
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
}
