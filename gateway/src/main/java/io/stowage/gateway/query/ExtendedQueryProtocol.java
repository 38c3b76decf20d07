package io.stowage.gateway.query;

import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.PlanningCharge;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The messages that work on a connection's prepared statements and portals. */
final class ExtendedQueryProtocol {

  private static final char STATEMENT = 'S';
  static final char PORTAL = 'P';

  /** A client sends its Sync together with its Execute, unless it has more to send first. */
  private static final Duration SYNC_PATIENCE = Duration.ofSeconds(1);

  /** After a Flush it is more likely to be waiting for an answer. */
  private static final Duration PATIENCE_AFTER_FLUSH = Duration.ofMillis(100);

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
    List<SqlStatement> parsed =
        PlanningCharge.during(client.memory(), () -> client.session().parse(text));
    if (parsed.size() > 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR, "a prepared statement cannot hold several; send them one by one");
    }
    client.session().requireAccepted(parsed.getFirst());
    PreparedSqlStatement prepared =
        new PreparedSqlStatement(parsed.getFirst(), declared, client.session().timeZone());
    statements.put(
        name,
        prepared,
        MessageMemoryEstimator.of(message, prepared.parameterCount())
            + MessageMemoryEstimator.ofTokens(text));
    out.signal(BackendMessageWriter.EmptyMessage.PARSE_COMPLETE);
  }

  void bind(FrontendMessage message) throws IOException {
    String name = message.string();
    portals.makeAvailable(name);
    PreparedSqlStatement prepared = statements.get(message.string());
    client.session().requireAccepted(prepared.statement());
    client.session().expect(prepared.statement(), this::upcoming);
    ValueFormatCodes formats = ValueFormatCodes.read(message);
    var parameters = prepared.parameters(message.list(message::value), formats, client.session());
    // A portal keeps its statement alive, even after that has been closed.
    long bytes =
        MessageMemoryEstimator.of(message, parameters.size())
            + MessageMemoryEstimator.of(prepared.statement())
            + (name.isEmpty() ? 0 : MessageMemoryEstimator.ofTokens(prepared.statement().text()));
    var portal =
        new StatementPortal(
            client, connection, prepared, parameters, ValueFormatCodes.read(message));
    portals.put(name, portal, bytes);
    out.signal(BackendMessageWriter.EmptyMessage.BIND_COMPLETE);
    if (portal.isQuery()) {
      // As in PostgreSQL, it has the rows of this moment, however much later they are fetched.
      client
          .session()
          .beginStep(
              prepared.statement(),
              () -> syncFollows(FrontendMessage.DESCRIBE, FrontendMessage.EXECUTE),
              this::upcoming);
      var _ = portal.fields();
    }
  }

  void describe(FrontendMessage message) throws IOException {
    if (isAboutPortal(message)) {
      portals.get(message.string()).describe();
      return;
    }
    PreparedSqlStatement prepared = statements.get(message.string());
    client.session().expect(prepared.statement(), this::upcoming);
    StatementDescription description = connection.describe(prepared, true);
    out.parameterTypes(prepared.parameterTypes(description).stream().map(PgType::oid).toList());
    prepared.announce(description.result(), ValueFormatCodes.TEXT, out);
  }

  void execute(FrontendMessage message) throws IOException {
    String name = message.string();
    StatementPortal portal = portals.get(name);
    int limit = message.int32();
    client.session().requireAccepted(portal.statement());
    client.session().beginStep(portal.statement(), () -> syncFollows(), this::upcoming);
    if (!(name.isEmpty()
        && portal.mayBeGathered()
        && new ExecutionGatherer(client, statements, portal).run())) {
      portal.execute(limit > 0 ? limit : StatementPortal.ALL_ROWS);
    }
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

  /**
   * Whether the next message is a Sync, after those of these types that come in this order. Some
   * drivers also close their portal before it, or send a Flush after every message.
   */
  private boolean syncFollows(char... harmless) {
    int next = passIdle(0);
    for (char type : harmless) {
      next = isAhead(next, type) ? passIdle(next + 1) : next;
    }
    return isAhead(next, FrontendMessage.SYNC);
  }

  BatchPreview newPreview() {
    return new BatchPreview(connection);
  }

  /**
   * What {@link BatchPreview} finds before the Sync, as far as messages are read ahead. After a
   * Flush, the client may be waiting for an answer.
   */
  private List<SqlStatement> upcoming() {
    List<SqlStatement> found = new ArrayList<>();
    BatchPreview preview = newPreview();
    Duration patience = SYNC_PATIENCE;
    for (int next = 0; ; next++) {
      Optional<FrontendMessage> message =
          client.in().peekMessage(next, patience).filter(ExtendedQueryProtocol::continuesBatch);
      if (message.isEmpty()) {
        return found;
      }
      preview.follow(message.get()).ifPresent(found::add);
      patience = message.get().type() == FrontendMessage.FLUSH ? Duration.ZERO : SYNC_PATIENCE;
    }
  }

  private static boolean continuesBatch(FrontendMessage message) {
    return message.type() != FrontendMessage.SYNC && message.type() != FrontendMessage.QUERY;
  }

  /** The position of the first message from this one on that is neither a Flush nor a Close. */
  private int passIdle(int from) {
    int next = from;
    while (client
        .in()
        .peek(next, patienceFor(next))
        .filter(type -> type == FrontendMessage.FLUSH || type == FrontendMessage.CLOSE)
        .isPresent()) {
      next++;
    }
    return next;
  }

  private Duration patienceFor(int position) {
    return position > 0 && isAhead(position - 1, FrontendMessage.FLUSH)
        ? PATIENCE_AFTER_FLUSH
        : SYNC_PATIENCE;
  }

  private boolean isAhead(int position, char type) {
    return client.in().peek(position, Duration.ZERO).equals(Optional.of(type));
  }

  /** What a client declared, or nothing if it left the type to us. */
  static Optional<PgType> declaredType(int oid) {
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
