package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses what follows the word COPY. */
record CopyStatementParser(TokenCursor tokens, String text) {
  SqlStatement copy() {
    if (tokens.accept("(")) {
      LazilyParsedQuery query = new LazilyParsedQuery(tokens.takeBalancedUntil(Set.of()));
      tokens.expect(")");
      return copyOut(query);
    }
    List<SqlToken> name = tokens.takeUntil(token -> token.isOneOf(Set.of("(", "from", "to")));
    List<SqlToken> columns = TableElementParser.optionalNames(tokens);
    if (!tokens.accept("from")) {
      return copyOut(selectFrom(name, columns));
    }
    if (tokens.peek().kind() == SqlToken.Kind.STRING) {
      return new CopyFromFilesParser(tokens)
          .parse(text, StatementParser.target(new TokenCursor(name)), columns);
    }
    expectClient(tokens, "stdin");
    return new SqlStatement.CopyIn(
        text,
        StatementParser.target(new TokenCursor(name)),
        columns,
        CopyOptionsParser.parse(tokens));
  }

  private SqlStatement copyOut(LazilyParsedQuery query) {
    tokens.expect("to");
    if (tokens.peek().kind() == SqlToken.Kind.STRING) {
      return CopyOptionsParser.parseToLocation(tokens, text, query);
    }
    expectClient(tokens, "stdout");
    return new SqlStatement.CopyOut(text, query, CopyOptionsParser.parse(tokens));
  }

  private static LazilyParsedQuery selectFrom(List<SqlToken> table, List<SqlToken> columns) {
    SqlToken at = table.getFirst();
    List<SqlToken> query = new ArrayList<>(List.of(at.synthetic(SqlToken.Kind.WORD, "select")));
    for (SqlToken column : columns) {
      query.addAll(List.of(column, at.synthetic(SqlToken.Kind.SYMBOL, ",")));
    }
    if (columns.isEmpty()) {
      query.add(at.synthetic(SqlToken.Kind.SYMBOL, "*"));
    } else {
      query.removeLast();
    }
    query.add(at.synthetic(SqlToken.Kind.WORD, "from"));
    query.addAll(table);
    return new LazilyParsedQuery(query);
  }

  static void expectClient(TokenCursor tokens, String stream) {
    if (tokens.peek().kind() == SqlToken.Kind.STRING || tokens.peek().is("program")) {
      throw tokens
          .peek()
          .error(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "COPY cannot run a program or read the server's files; use STDIN, psql's \\copy, or INSERT ... SELECT * FROM read_csv('url')");
    }
    tokens.expect(stream);
  }
}
