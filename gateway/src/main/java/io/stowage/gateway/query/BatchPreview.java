package io.stowage.gateway.query;

import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows messages of the extended protocol without acting on them, to find the statements that set
 * a job key or end a transaction.
 */
final class BatchPreview {
  private static final Set<String> VERBS = SqlToken.words("set commit end rollback abort");

  /** These bound its memory. No driver comes near them with such statements. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int MOST_NAMES = 64;

  private final ConnectionObjects connection;
  private final Map<String, Optional<SqlStatement>> statements = new HashMap<>();
  private final Map<String, Optional<SqlStatement>> portals = new HashMap<>();

  BatchPreview(ConnectionObjects connection) {
    this.connection = connection;
  }

  /** The statement that this message would run. It may be empty for those of other kinds. */
  Optional<SqlStatement> follow(FrontendMessage original) {
    FrontendMessage message = original.fromStart();
    try {
      switch (message.type()) {
        case FrontendMessage.PARSE ->
            put(
                statements,
                message.string(),
                message.size() > MOST_BYTES ? Optional.empty() : parse(message.string()));
        case FrontendMessage.BIND -> put(portals, message.string(), statement(message.string()));
        case FrontendMessage.EXECUTE -> {
          String name = message.string();
          return portals.getOrDefault(
              name, connection.portals().find(name).map(StatementPortal::statement));
        }
        default -> {}
      }
    } catch (StowageException _) {
      // The message fails when its turn comes, and then nothing after it runs.
    }
    return Optional.empty();
  }

  private Optional<SqlStatement> statement(String name) {
    return statements.getOrDefault(
        name, connection.statements().find(name).map(PreparedSqlStatement::statement));
  }

  private static Optional<SqlStatement> parse(String text) {
    return TokenCursor.of(text).peek().isOneOf(VERBS)
        ? Optional.of(StatementParser.parseOne(text))
        : Optional.empty();
  }

  private static void put(
      Map<String, Optional<SqlStatement>> names, String name, Optional<SqlStatement> statement) {
    if (names.size() == MOST_NAMES) {
      names.clear();
    }
    if (name.length() <= MOST_BYTES) {
      names.put(name, statement);
    }
  }
}
