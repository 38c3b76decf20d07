package io.stowage.sql.statement;

import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Set;

/**
 * A query whose syntax is sound. It is kept as tokens because validation changes a syntax tree in
 * place, and one statement may be bound many times.
 *
 * @param tokens the last only marks the end
 * @param tables those that it names, WITH queries aside
 */
public record QueryText(List<Token> tokens, Set<String> tables) {
  static QueryText parse(List<Token> tokens) {
    return new QueryText(List.copyOf(tokens), QuerySyntax.parse(tokens).tables());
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
