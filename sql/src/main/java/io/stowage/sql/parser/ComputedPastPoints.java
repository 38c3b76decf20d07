package io.stowage.sql.parser;

import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the expressions after AS OF, where only the grammar can tell how far they reach. */
public final class ComputedPastPoints {
  private ComputedPastPoints() {}

  /** The clauses of a statement whose points are not constants. */
  public static List<AsOfClause> in(String statement) {
    List<SqlToken> tokens = TokenCursor.of(statement).takeUntil(_ -> false);
    var adapter = new AntlrTokenAdapter(tokens);
    List<AsOfClause> clauses = new ArrayList<>();
    for (int at = 0; at < tokens.size(); at++) {
      if (adapter.startsPastPoint(at)) {
        int longest =
            new TokenCursor(tokens.subList(at + 1, tokens.size()))
                .takeBalancedUntil(Set.of("for"))
                .size();
        clauses.add(first(tokens.subList(at, at + 1 + longest)));
      }
    }
    return clauses.stream().filter(clause -> clause.constant().isEmpty()).toList();
  }

  /** The clause with which a statement must end. */
  public static AsOfClause last(TokenCursor tokens) {
    AsOfClause clause = AsOfClause.parse(tokens);
    var _ = ParsedQuery.parse(clause.point(), (_, parser) -> parser.singleExpression());
    return clause;
  }

  private static AsOfClause first(List<SqlToken> tokens) {
    return ParsedQuery.parse(
        tokens, (adapter, parser) -> AsOfClause.parse(adapter.cursor(parser.pastPoint())));
  }
}
