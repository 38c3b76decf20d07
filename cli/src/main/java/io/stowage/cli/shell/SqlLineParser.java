package io.stowage.cli.shell;

import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.impl.DefaultParser;

/**
 * Tells the line editor where words end, and when a statement needs another line. So a statement of
 * several lines is edited, and kept in the history, as one.
 */
final class SqlLineParser extends DefaultParser {
  private static final String PUNCTUATION = "(),;=<>+*/|";

  SqlLineParser() {
    setEscapeChars(null);
  }

  /** Whether a line is meant for the shell itself, and so needs no semicolon. */
  static boolean isShellCommand(String line) {
    return line.strip().matches("\\\\.*|quit|exit");
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    if (context == ParseContext.ACCEPT_LINE
        && !isShellCommand(line)
        && !SqlStatementSplitter.isComplete(line)) {
      throw new EOFError(-1, -1, "the statement has not ended", "");
    }
    return super.parse(line, cursor, context);
  }

  @Override
  public boolean isDelimiterChar(CharSequence buffer, int at) {
    return super.isDelimiterChar(buffer, at) || PUNCTUATION.indexOf(buffer.charAt(at)) >= 0;
  }
}
