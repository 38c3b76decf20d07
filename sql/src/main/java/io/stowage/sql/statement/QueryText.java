package io.stowage.sql.statement;

import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query, kept as tokens because validation changes a syntax tree in place, and one statement may
 * be bound many times.
 */
public final class QueryText {
  private final List<Token> tokens;
  private volatile @Nullable Set<String> tables;

  QueryText(List<Token> tokens) {
    this.tokens = List.copyOf(tokens);
  }

  /** The last only marks the end. */
  public List<Token> tokens() {
    return tokens;
  }

  /** Those that it names, WITH queries aside. Throws if its syntax is unsound. */
  public Set<String> tables() {
    Set<String> named = tables;
    if (named == null) {
      named = QuerySyntax.parse(tokens).tables();
      tables = named;
    }
    return named;
  }

  /** The highest {@code $n}. */
  public int parameters() {
    return tokens.stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .mapToInt(token -> Integer.parseInt(token.value()))
        .max()
        .orElse(0);
  }
}
