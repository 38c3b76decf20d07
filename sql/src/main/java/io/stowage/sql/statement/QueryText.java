package io.stowage.sql.statement;

import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A query, kept as tokens because validation changes a syntax tree in place, and one statement may
 * be bound many times.
 */
public final class QueryText {
  private final List<Token> tokens;
  private final AtomicReference<@Nullable QuerySyntax> unbound = new AtomicReference<>();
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
      QuerySyntax syntax = QuerySyntax.parse(tokens);
      named = syntax.tables();
      tables = named;
      unbound.set(syntax);
    }
    return named;
  }

  /** A tree that nobody else has, for one binding. The first is the one that named the tables. */
  public QuerySyntax syntax() {
    QuerySyntax spare = unbound.getAndSet(null);
    return spare == null ? QuerySyntax.parse(tokens) : spare;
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
