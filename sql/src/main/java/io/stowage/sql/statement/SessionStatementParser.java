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
          case "rollback", "abort" -> rollback();
          case "savepoint" -> savepoint(SqlStatement.Savepoint.Action.SET);
          case "release" -> savepoint(SqlStatement.Savepoint.Action.RELEASE);
          default -> null;
        });
  }

  private SqlStatement set() {
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("transaction") || tokens.accept("characteristics", "as", "transaction")) {
      return skippingModes(
          new SqlStatement.SetSetting(text, "transaction_isolation", "read committed", local));
    }
    String name = tokens.accept("schema") ? "search_path" : setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    if (tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"))) {
      return new SqlStatement.ResetSetting(text, Optional.of(name));
    }
    StringJoiner values = new StringJoiner(", ");
    do {
      values.add((tokens.accept("-") ? "-" : "") + tokens.take().value());
    } while (tokens.accept(","));
    return new SqlStatement.SetSetting(text, name, values.toString(), local);
  }

  private SqlStatement rollback() {
    SqlStatement whole = skippingModes(new SqlStatement.Rollback(text));
    return tokens.accept("to") ? savepoint(SqlStatement.Savepoint.Action.ROLL_BACK_TO) : whole;
  }

  private SqlStatement savepoint(SqlStatement.Savepoint.Action action) {
    if (action != SqlStatement.Savepoint.Action.SET && tokens.peek(1).isName()) {
      tokens.accept("savepoint");
    }
    return new SqlStatement.Savepoint(text, action, tokens.name().value());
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

  /** Drivers send modes as a matter of course. Every transaction is READ COMMITTED all the same. */
  private SqlStatement skippingModes(SqlStatement statement) {
    tokens.takeUntil(token -> !token.isOneOf(TRANSACTION_WORDS));
    if (tokens.peek(-1).is("chain") && !tokens.peek(-2).is("no")) {
      throw tokens.peek(-1).unsupported("AND CHAIN", "send BEGIN");
    }
    return statement;
  }
}
