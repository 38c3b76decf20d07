package io.stowage.cli.shell;

import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits text at the semicolons that end statements. Parsing the statements is left to the server.
 */
final class SqlStatementSplitter {
  private SqlStatementSplitter() {}

  static List<List<SqlToken>> statements(String text) {
    TokenCursor tokens = TokenCursor.of(text);
    List<List<SqlToken>> statements = new ArrayList<>();
    do {
      List<SqlToken> statement = StatementParser.takeStatement(tokens);
      if (statement.size() > 1) {
        statements.add(statement.subList(0, statement.size() - 1));
      }
    } while (tokens.accept(";"));
    return statements;
  }

  /** Whether the last statement has its semicolon, outside any quote or comment. */
  static boolean isComplete(String text) {
    try {
      TokenCursor tokens = TokenCursor.of(text);
      boolean complete = true;
      while (!tokens.atEnd()) {
        boolean isAtomic = StatementParser.startsAtomicFunction(tokens);
        List<SqlToken> statement = StatementParser.takeStatement(tokens);
        complete =
            tokens.accept(";") && (!isAtomic || statement.get(statement.size() - 2).is("end"));
      }
      return complete;
    } catch (StowageException e) {
      return !(e instanceof SqlTextException.Unterminated);
    }
  }
}
