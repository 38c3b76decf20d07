package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/** Reads the statements that concern only a session: settings and transactions. */
final class SessionStatementParser {
  private static final Set<String> TRANSACTION_WORDS =
      SqlToken.words(
          "work transaction isolation level serializable repeatable read committed uncommitted"
              + " write only not deferrable and no chain ,");

  private final TokenCursor tokens;
  private final String text;

  SessionStatementParser(TokenCursor tokens, String text) {
    this.tokens = tokens;
    this.text = text;
  }

  /** The rest of the statement that began with {@code verb}, if that is one of these. */
  Optional<SqlStatement> statement(SqlToken verb) {
    return Optional.ofNullable(
        switch (verb.value()) {
          case "set" -> set();
          case "reset" -> new SqlStatement.ResetSetting(text, settingOrAll());
          case "show" -> new SqlStatement.ShowSetting(text, settingOrAll());

          case "begin", "start" -> skippingModes(new SqlStatement.Begin(text));
          case "commit", "end" -> skippingModes(new SqlStatement.Commit(text));
          case "rollback", "abort" -> skippingModes(new SqlStatement.Rollback(text));
          default -> null;
        });
  }

  private SqlStatement set() {
    if (!tokens.accept("session")) {
      tokens.accept("local");
    }
    if (tokens.accept("transaction") || tokens.accept("characteristics", "as", "transaction")) {
      return skippingModes(
          new SqlStatement.SetSetting(text, "transaction_isolation", "serializable"));
    }
    String name = setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    if (tokens.accept("default")) {
      return new SqlStatement.ResetSetting(text, Optional.of(name));
    }
    StringJoiner values = new StringJoiner(", ");
    do {
      values.add((tokens.accept("-") ? "-" : "") + tokens.take().value());
    } while (tokens.accept(","));
    return new SqlStatement.SetSetting(text, name, values.toString());
  }

  private Optional<String> settingOrAll() {
    return tokens.accept("all") ? Optional.empty() : Optional.of(setting());
  }

  private String setting() {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("names")) {
      return "client_encoding";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    StringJoiner name = new StringJoiner(".");
    do {
      name.add(tokens.name().value().toLowerCase(Locale.ROOT));
    } while (tokens.accept("."));
    return name.toString();
  }

  /** Every statement is atomic on its own, so a transaction's modes change nothing. */
  private SqlStatement skippingModes(SqlStatement statement) {
    tokens.takeUntil(token -> !token.isOneOf(TRANSACTION_WORDS));
    return statement;
  }
}
