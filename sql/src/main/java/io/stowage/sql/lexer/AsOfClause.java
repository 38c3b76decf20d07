package io.stowage.sql.lexer;

import io.stowage.model.schema.PastTableName;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.regex.Pattern;

/** Reads FOR TIMESTAMP AS OF and FOR VERSION AS OF. A time without a zone is in the current one. */
public final class AsOfClause {
  private static final Pattern MAY_HAVE_TIME = Pattern.compile("(?i)\\bof\\b");

  private AsOfClause() {}

  /** Whether the tables that a text names may depend on the time zone. */
  public static boolean mayBeIn(String text) {
    return MAY_HAVE_TIME.matcher(text).find();
  }

  public static PastTableName parse(TokenCursor tokens, String table) {
    tokens.expect("for");
    if (tokens.accept("version", "as", "of")) {
      if (!tokens.peek().value().matches("\\d{1,18}")
          || tokens.peek().kind() == SqlToken.Kind.PARAMETER) {
        throw tokens.peek().syntaxError("a version from system.table_history, as a constant");
      }
      return new PastTableName(table, true, Long.parseLong(tokens.take().value()));
    }
    tokens.expect("timestamp", "as", "of");
    skipType(tokens);
    SqlToken time = tokens.take(SqlToken.Kind.STRING, "a time, as a constant in quotes");
    if (tokens.accept("::")) {
      skipType(tokens);
    }
    var micros =
        (Value.Whole)
            time.locateErrors(() -> ValueTextFormat.parse(DataType.TIMESTAMPTZ, time.value()));
    return new PastTableName(table, false, micros.value());
  }

  private static void skipType(TokenCursor tokens) {
    var _ = tokens.accept("timestamp") || tokens.accept("timestamptz");
  }
}
