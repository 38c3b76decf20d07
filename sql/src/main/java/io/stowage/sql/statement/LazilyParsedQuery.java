package io.stowage.sql.statement;

import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.syntax.QueryExpression;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A query, kept as tokens until it is first used, and then parsed once. */
public final class LazilyParsedQuery {
  private final List<SqlToken> tokens;

  /** A time after AS OF is read in this zone. */
  private final SqlTimeZone zone = SqlTimeZone.current();

  private volatile @Nullable ParsedQuery parsed;

  /** The last token only marks the end. */
  public LazilyParsedQuery(List<SqlToken> tokens) {
    this.tokens = List.copyOf(tokens);
  }

  /** The query's tokens. The last one only marks the end. */
  public List<SqlToken> tokens() {
    return tokens;
  }

  /** The tables that the query names, not counting WITH queries. Throws on a syntax error. */
  public Set<String> tables() {
    return parsed().tables();
  }

  /** The same names, by their spelling in the query. */
  public Map<String, String> references() {
    return parsed().references();
  }

  /** The query's own text. */
  public String text() {
    SqlToken first = tokens.getFirst();
    return first.source().substring(first.start(), tokens.get(tokens.size() - 2).end());
  }

  /** The syntax tree. Throws on a syntax error. */
  public QueryExpression syntax() {
    return parsed().tree();
  }

  /** The highest {@code $n}. */
  public int parameters() {
    return parameters(tokens);
  }

  static int parameters(List<SqlToken> tokens) {
    return tokens.stream()
        .filter(token -> token.kind() == SqlToken.Kind.PARAMETER)
        .mapToInt(token -> Integer.parseInt(token.value()))
        .max()
        .orElse(0);
  }

  private ParsedQuery parsed() {
    ParsedQuery query = parsed;
    if (query == null) {
      query = zone.apply(() -> ParsedQuery.parse(tokens));
      parsed = query;
    }
    return query;
  }

  /** The query that is the rest of a statement. */
  static LazilyParsedQuery ofRest(TokenCursor tokens) {
    return new LazilyParsedQuery(tokens.takeUntil(_ -> false));
  }
}
