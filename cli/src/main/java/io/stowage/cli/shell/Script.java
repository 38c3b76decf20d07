package io.stowage.cli.shell;

import io.stowage.model.error.StowageException;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits text at the semicolons that end statements. Parsing the statements is left to the server.
 */
final class Script {
  private Script() {}

  static List<List<Token>> statements(String text) {
    Tokens tokens = Tokens.of(text);
    List<List<Token>> statements = new ArrayList<>();
    do {
      List<Token> statement = tokens.takeUntil(token -> token.is(";"));
      if (statement.size() > 1) {
        statements.add(statement.subList(0, statement.size() - 1));
      }
    } while (tokens.accept(";"));
    return statements;
  }

  /** Whether the last statement has its semicolon, outside any quote or comment. */
  static boolean isComplete(String text) {
    try {
      Tokens tokens = Tokens.of(text);
      boolean complete = true;
      while (!tokens.atEnd()) {
        complete = tokens.take().is(";");
      }
      return complete;
    } catch (StowageException e) {
      return !String.valueOf(e.getMessage()).contains("unterminated");
    }
  }
}
