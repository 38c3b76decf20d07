package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A cursor over tokens. The last one only marks their end, and is never passed. */
public final class TokenCursor {
  /** The most words and symbols that one text may have. */
  public static final long MOST_TOKENS = SqlLexer.MOST_TOKENS;

  private final List<SqlToken> tokens;
  private int next;

  public TokenCursor(List<SqlToken> tokens) {
    this.tokens = tokens;
  }

  public static TokenCursor of(String text) {
    return new TokenCursor(SqlLexer.lex(text));
  }

  /** The words and symbols in a text, up to its first error. None of them is kept. */
  public static long countTokens(String text) {
    return SqlLexer.count(text);
  }

  /** All its tokens, whether or not they have been taken. */
  public Stream<SqlToken> all() {
    return tokens.stream();
  }

  public SqlToken peek() {
    return peek(0);
  }

  /** The token that far from the next one, either way; beyond both ends, the end. */
  public SqlToken peek(int ahead) {
    int index = next + ahead;
    return 0 <= index && index < tokens.size() ? tokens.get(index) : tokens.getLast();
  }

  public boolean atEnd() {
    return next == tokens.size() - 1;
  }

  public SqlToken take() {
    if (atEnd()) {
      throw peek().syntaxError();
    }
    return tokens.get(next++);
  }

  /** Gives back the token that was taken last. */
  public void putBack() {
    next--;
  }

  public SqlToken take(Kind kind, String description) {
    if (peek().kind() != kind) {
      throw peek().syntaxError(description);
    }
    return take();
  }

  /** Takes these keywords or symbols if they all come next. */
  public boolean accept(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (next + i >= tokens.size() - 1 || !peek(i).is(texts[i])) {
        return false;
      }
    }
    next += texts.length;
    return true;
  }

  public void expect(String... texts) {
    for (String text : texts) {
      if (!accept(text)) {
        throw peek().syntaxError("\"" + text.toUpperCase(Locale.ROOT) + "\"");
      }
    }
  }

  public void expectEnd() {
    if (!atEnd()) {
      throw peek().syntaxError();
    }
  }

  public SqlToken name() {
    if (!peek().isName()) {
      throw peek().syntaxError("a name");
    }
    return take();
  }

  /** An integer within these limits. */
  public int integer(String meaning, int lowest, int highest) {
    SqlToken token = take(Kind.NUMBER, meaning);
    long value = token.value().matches("\\d{1,18}") ? Long.parseLong(token.value()) : -1;
    if (value < lowest || value > highest) {
      throw token.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be a whole number from %d to %d".formatted(meaning, lowest, highest));
    }
    return (int) value;
  }

  /** One or more elements, separated by commas and in parentheses. */
  public <T> List<T> list(Supplier<T> element) {
    expect("(");
    List<T> elements = new ArrayList<>();
    do {
      elements.add(element.get());
    } while (accept(","));
    expect(")");
    return List.copyOf(elements);
  }

  /** Takes a pair of parentheses, and returns what is in them. The closing one marks its end. */
  public List<SqlToken> takeParenthesized() {
    expect("(");
    List<SqlToken> inside = takeBalancedUntil(Set.of());
    expect(")");
    return inside;
  }

  /** Takes everything before the first token that fits, which marks the end of the result. */
  public List<SqlToken> takeUntil(Predicate<SqlToken> isEnd) {
    int first = next;
    while (!atEnd() && !isEnd.test(peek())) {
      next++;
    }
    return tokens.subList(first, next + 1);
  }

  /** As {@link #takeUntil}, but skips parentheses, and stops at one that closes an earlier one. */
  public List<SqlToken> takeBalancedUntil(Set<String> ends) {
    int first = next;
    for (int depth = 0;
        !atEnd() && (depth > 0 || !(peek().is(")") || peek().isOneOf(ends)));
        next++) {
      depth += peek().is("(") || peek().is("[") ? 1 : peek().is(")") || peek().is("]") ? -1 : 0;
    }
    return tokens.subList(first, next + 1);
  }
}
