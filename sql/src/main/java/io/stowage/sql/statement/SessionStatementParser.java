package io.stowage.sql.statement;

import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;

/** Reads the statements that concern only a session: settings and transactions. */
final class SessionStatementParser {
  private static final String SEARCH_PATH = "search_path";

  private static final List<String> LEVELS =
      List.of("serializable", "repeatable read", "read committed", "read uncommitted");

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
          case "reset" -> new SqlStatement.ResetSetting(text, settingOrAll(), false);
          case "night" ->
              new SqlStatement.CallNight(
                  text, tokens.take(SqlToken.Kind.STRING, "what stowage run gives it").value());
          case "show" -> new SqlStatement.ShowSetting(text, settingOrAll());

          case "begin", "start" -> begin();
          case "commit", "end" -> ending(new SqlStatement.Commit(text));
          case "rollback", "abort" -> rollback();
          case "savepoint" -> savepoint(SqlStatement.Savepoint.Action.SET);
          case "release" -> savepoint(SqlStatement.Savepoint.Action.RELEASE);
          default -> null;
        });
  }

  private SqlStatement set() {
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("transaction")) {
      return new SqlStatement.SetSetting(text, SqlStatement.SetSetting.TRANSACTION, modes(), true);
    }
    if (tokens.accept("characteristics", "as", "transaction")) {
      return new SqlStatement.SetSetting(
          text, SqlStatement.SetSetting.CHARACTERISTICS, modes(), local);
    }
    String name = tokens.accept("schema") ? SEARCH_PATH : setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    if (tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"))) {
      return new SqlStatement.ResetSetting(text, Optional.of(name), local);
    }
    StringJoiner values = new StringJoiner(", ");
    do {
      values.add((tokens.accept("-") ? "-" : "") + tokens.take().value());
    } while (tokens.accept(","));
    String value =
        name.equals(SEARCH_PATH) ? ObjectNames.pathOf(values.toString()) : values.toString();
    return new SqlStatement.SetSetting(text, name, value, local);
  }

  private SqlStatement rollback() {
    SqlStatement whole = ending(new SqlStatement.Rollback(text));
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

  private SqlStatement begin() {
    var _ = tokens.accept("work") || tokens.accept("transaction");
    return new SqlStatement.Begin(text, modes());
  }

  /** DEFERRABLE is left out, since it matters only to SERIALIZABLE. */
  private String modes() {
    StringJoiner modes = new StringJoiner(", ");
    while (!tokens.atEnd()) {
      if (tokens.accept("isolation", "level")) {
        modes.add(oneOf(LEVELS));
      } else if (!tokens.accept("deferrable") && !tokens.accept("not", "deferrable")) {
        modes.add(oneOf(List.of("read only", "read write")));
      }
      tokens.accept(",");
    }
    return modes.toString();
  }

  private String oneOf(List<String> phrases) {
    for (String phrase : phrases) {
      if (tokens.accept(phrase.split(" "))) {
        return phrase;
      }
    }
    throw tokens.peek().syntaxError();
  }

  private SqlStatement ending(SqlStatement statement) {
    var _ = tokens.accept("work") || tokens.accept("transaction");
    if (tokens.accept("and", "chain")) {
      throw tokens.peek(-1).unsupported("AND CHAIN", "send BEGIN");
    }
    tokens.accept("and", "no", "chain");
    return statement;
  }
}
