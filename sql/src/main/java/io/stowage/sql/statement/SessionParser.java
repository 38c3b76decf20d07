package io.stowage.sql.statement;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/** Reads the statements that concern only a session: settings and transactions. */
final class SessionParser {
  private static final Set<String> TRANSACTION_WORDS =
      Token.words(
          "work transaction isolation level serializable repeatable read committed uncommitted"
              + " write only not deferrable and no chain ,");

  private final Tokens tokens;
  private final String text;

  SessionParser(Tokens tokens, String text) {
    this.tokens = tokens;
    this.text = text;
  }

  /** The rest of the statement that began with {@code verb}, if that is one of these. */
  Optional<Statement> statement(Token verb) {
    return Optional.ofNullable(
        switch (verb.value()) {
          case "set" -> set();
          case "reset", "discard" -> new Statement.ResetSetting(text, settingOrAll());
          case "show" -> new Statement.ShowSetting(text, settingOrAll());
          case "begin", "start" -> skippingModes(new Statement.Begin(text));
          case "commit", "end" -> skippingModes(new Statement.Commit(text));
          case "rollback", "abort" -> skippingModes(new Statement.Rollback(text));
          default -> null;
        });
  }

  private Statement set() {
    if (!tokens.accept("session")) {
      tokens.accept("local");
    }
    if (tokens.accept("transaction") || tokens.accept("characteristics", "as", "transaction")) {
      return skippingModes(new Statement.SetSetting(text, "transaction_isolation", "serializable"));
    }
    String name = setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    if (tokens.accept("default")) {
      return new Statement.ResetSetting(text, Optional.of(name));
    }
    StringJoiner values = new StringJoiner(", ");
    do {
      values.add((tokens.accept("-") ? "-" : "") + tokens.take().value());
    } while (tokens.accept(","));
    return new Statement.SetSetting(text, name, values.toString());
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
  private Statement skippingModes(Statement statement) {
    tokens.takeUntil(token -> !token.isOneOf(TRANSACTION_WORDS));
    return statement;
  }
}
