package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads what follows ALTER TABLE t ADD LAYOUT:
 *
 * <pre>
 * name [(column, ...)] [JOIN u {USING (column, ...) | ON column = column [AND ...]}] layout
 * </pre>
 *
 * <p>A qualified column such as {@code u.price} becomes one token, whose value has the dot in it.
 */
final class AddLayoutParser {
  private AddLayoutParser() {}

  static SqlStatement.AddLayout parse(TokenCursor tokens, String text, String table) {
    String name = tokens.name().value();
    List<SqlToken> columns = tokens.peek().is("(") ? tokens.list(() -> column(tokens)) : List.of();
    Optional<LayoutJoinClause> join =
        tokens.accept("join") || tokens.accept("inner", "join")
            ? Optional.of(new LayoutJoinClause(StatementParser.target(tokens), keys(tokens)))
            : Optional.empty();
    LayoutClauses layout = new LayoutClauseParser(tokens, () -> column(tokens)).clauses();
    if (layout.equals(LayoutClauses.NONE)) {
      throw tokens.peek().syntaxError("a layout");
    }
    return new SqlStatement.AddLayout(text, table, name, columns, join, layout);
  }

  private static List<LayoutJoinClause.ColumnEquality> keys(TokenCursor tokens) {
    if (tokens.accept("using")) {
      return tokens.list(tokens::name).stream()
          .map(column -> new LayoutJoinClause.ColumnEquality(column, column))
          .toList();
    }
    if (!tokens.accept("on")) {
      throw tokens.peek().syntaxError("ON or USING");
    }
    boolean inParentheses = tokens.accept("(");
    List<LayoutJoinClause.ColumnEquality> keys = new ArrayList<>();
    do {
      SqlToken left = column(tokens);
      tokens.expect("=");
      keys.add(new LayoutJoinClause.ColumnEquality(left, column(tokens)));
    } while (tokens.accept("and"));
    if (inParentheses) {
      tokens.expect(")");
    }
    return keys;
  }

  private static SqlToken column(TokenCursor tokens) {
    SqlToken name = tokens.name();
    while (tokens.accept(".")) {
      name = name.synthetic(SqlToken.Kind.QUOTED_NAME, name.value() + "." + tokens.name().value());
    }
    return name;
  }
}
