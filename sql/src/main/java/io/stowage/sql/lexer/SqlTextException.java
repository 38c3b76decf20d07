package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** An error at a known position in SQL text. Its message ends with the line and column. */
public sealed class SqlTextException extends StowageException {
  private static final long serialVersionUID = 1;

  private final int position;

  SqlTextException(SqlState state, String message, String source, int offset) {
    super(state, message + " (" + lineAndColumn(source, offset) + ")");
    this.position = source.codePointCount(0, offset) + 1;
  }

  /** The text ends within a quote or a comment, so more of it may make it valid. */
  public static final class Unterminated extends SqlTextException {
    private static final long serialVersionUID = 1;

    Unterminated(String construct, String source, int offset) {
      super(SqlState.SYNTAX_ERROR, "unterminated " + construct, source, offset);
    }
  }

  /** In characters from 1, as PostgreSQL's protocol reports it. */
  public int position() {
    return position;
  }

  private static String lineAndColumn(String source, int offset) {
    long line = source.chars().limit(offset).filter(c -> c == '\n').count() + 1;
    int column = source.codePointCount(source.lastIndexOf('\n', offset - 1) + 1, offset) + 1;
    return "line " + line + ", column " + column;
  }
}
