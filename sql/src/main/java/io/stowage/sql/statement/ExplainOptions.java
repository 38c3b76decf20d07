package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.Locale;
import java.util.Set;

/** The options of EXPLAIN, in either of PostgreSQL's forms. */
record ExplainOptions(boolean analyze, boolean json) {
  /**
   * These choose details of PostgreSQL's own output. Clients send them, and they change nothing
   * here.
   */
  private static final Set<String> IGNORED =
      SqlToken.words("verbose costs settings buffers wal timing summary memory");

  private static final Set<String> ANALYZE = SqlToken.words("analyze analyse");
  private static final Set<String> QUERY_STARTS = SqlToken.words("select with values table (");

  static ExplainOptions parse(TokenCursor tokens) {
    if (!tokens.peek().is("(") || tokens.peek(1).isOneOf(QUERY_STARTS)) {
      boolean analyze = tokens.accept("analyze") || tokens.accept("analyse");
      tokens.accept("verbose");
      return new ExplainOptions(analyze, false);
    }
    boolean analyze = false;
    boolean json = false;
    tokens.expect("(");
    do {
      SqlToken option = tokens.take();
      if (option.isOneOf(ANALYZE)) {
        analyze = isOn(tokens);
      } else if (option.is("format")) {
        json = isJson(tokens.take());
      } else if (option.isOneOf(IGNORED)) {
        var _ = isOn(tokens);
      } else {
        throw option.syntaxError("an option of EXPLAIN, such as ANALYZE or FORMAT");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return new ExplainOptions(analyze, json);
  }

  private static boolean isOn(TokenCursor tokens) {
    if (tokens.peek().is(",") || tokens.peek().is(")")) {
      return true;
    }
    SqlToken value = tokens.take();
    return switch (value.value().toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw value.syntaxError("TRUE or FALSE");
    };
  }

  private static boolean isJson(SqlToken format) {
    return switch (format.value().toLowerCase(Locale.ROOT)) {
      case "json" -> true;
      case "text" -> false;
      default -> throw format.unsupported("a format of EXPLAIN other than TEXT and JSON");
    };
  }
}
