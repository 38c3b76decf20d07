package io.stowage.gateway.query;

import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The messages that work on a connection's prepared statements and portals. */
final class ExtendedQueryProtocol {

  private static final char STATEMENT = 'S';
  private static final char PORTAL = 'P';

  private final AuthenticatedClient client;
  private final BackendMessageWriter out;
  private final ConnectionObjects connection;
  private final StatementOrPortalRegistry<PreparedSqlStatement> statements;
  private final StatementOrPortalRegistry<StatementPortal> portals;

  ExtendedQueryProtocol(AuthenticatedClient client) {
    this.client = client;
    this.out = client.out();
    connection = new ConnectionObjects(client);
    statements = connection.statements();
    portals = connection.portals();
  }

  void parse(FrontendMessage message) throws IOException {
    String name = message.string();
    statements.makeAvailable(name);
    String text = message.string();
    List<Optional<PgType>> declared = message.list(() -> declaredType(message.int32()));
    long syntaxBytes = MessageMemoryEstimator.ofSyntax(text, client.memory());
    List<SqlStatement> parsed;
    client.memory().reserve(syntaxBytes);
    try {
      parsed = client.session().parse(text);
    } finally {
      client.memory().release(syntaxBytes);
    }
    if (parsed.size() > 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR, "a prepared statement cannot hold several; send them one by one");
    }
    PreparedSqlStatement prepared = new PreparedSqlStatement(parsed.getFirst(), declared);
    statements.put(
        name,
        prepared,
        MessageMemoryEstimator.of(message, prepared.parameterCount()) + syntaxBytes);
    out.signal(BackendMessageWriter.EmptyMessage.PARSE_COMPLETE);
  }

  void bind(FrontendMessage message) throws IOException {
    String name = message.string();
    portals.makeAvailable(name);
    PreparedSqlStatement prepared = statements.get(message.string());
    ValueFormatCodes formats = ValueFormatCodes.read(message);
    var parameters = prepared.parameters(message.list(message::value), formats, client.session());
    // A portal keeps its statement alive, even after that has been closed.
    long bytes =
        MessageMemoryEstimator.of(message, parameters.size())
            + MessageMemoryEstimator.of(prepared.statement())
            + (name.isEmpty() ? 0 : MessageMemoryEstimator.ofTokens(prepared.statement()));
    portals.put(
        name,
        new StatementPortal(
            client, connection, prepared, parameters, ValueFormatCodes.read(message)),
        bytes);
    out.signal(BackendMessageWriter.EmptyMessage.BIND_COMPLETE);
  }

  void describe(FrontendMessage message) throws IOException {
    if (isAboutPortal(message)) {
      portals.get(message.string()).describe();
      return;
    }
    PreparedSqlStatement prepared = statements.get(message.string());
    StatementDescription description = connection.describe(prepared);
    out.parameterTypes(prepared.parameterTypes(description).stream().map(PgType::oid).toList());
    prepared.announce(description.result(), ValueFormatCodes.TEXT, out);
  }

  void execute(FrontendMessage message) throws IOException {
    StatementPortal portal = portals.get(message.string());
    int limit = message.int32();
    portal.execute(limit > 0 ? limit : StatementPortal.ALL_ROWS);
  }

  void close(FrontendMessage message) throws IOException {
    StatementOrPortalRegistry<?> names = isAboutPortal(message) ? portals : statements;
    names.remove(message.string());
    out.signal(BackendMessageWriter.EmptyMessage.CLOSE_COMPLETE);
  }

  /** A portal without a name or parameters, for one statement of a simple query. */
  StatementPortal portalFor(SqlStatement statement) {
    return connection.portalFor(statement, List.of());
  }

  /** Closes all portals but the cursors WITH HOLD. */
  void endTransaction() {
    portals.removeIf(portal -> !portal.outlivesTransaction());
  }

  void closePortals() {
    portals.removeIf(_ -> true);
  }

  /** What a client declared, or nothing if it left the type to us. */
  private static Optional<PgType> declaredType(int oid) {
    if (oid == 0 || oid == PgBaseType.UNKNOWN.oid()) {
      return Optional.empty();
    }
    return Optional.of(
        PgType.withOid(oid)
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a parameter has the type with OID %d, which Stowage lacks; send it as text and cast it"
                            .formatted(oid))));
  }

  private static boolean isAboutPortal(FrontendMessage message) {
    char kind = message.letter();
    if (kind != STATEMENT && kind != PORTAL) {
      throw FrontendMessage.violation("a message is about neither a statement nor a portal");
    }
    return kind == PORTAL;
  }
}
