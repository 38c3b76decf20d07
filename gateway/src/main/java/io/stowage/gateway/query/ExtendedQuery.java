package io.stowage.gateway.query;

import io.stowage.gateway.type.PgType;
import io.stowage.gateway.wire.Formats;
import io.stowage.gateway.wire.Message;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.Description;
import io.stowage.sql.statement.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A connection's prepared statements and portals, and the messages that work on them. */
final class ExtendedQuery {

  private static final char STATEMENT = 'S';
  private static final char PORTAL = 'P';

  private final Client client;
  private final Outbox out;
  private final Named<Prepared> statements;
  private final Named<Portal> portals;

  ExtendedQuery(Client client) {
    this.client = client;
    this.out = client.out();
    statements =
        new Named<>(
            "prepared statement",
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT,
            client.memory(),
            _ -> {});
    portals =
        new Named<>(
            "portal",
            SqlState.INVALID_CURSOR_NAME,
            SqlState.DUPLICATE_CURSOR,
            client.memory(),
            Portal::close);
  }

  void parse(Message message) throws IOException {
    String name = message.string();
    statements.vacate(name);
    String text = message.string();
    List<Optional<PgType>> declared = message.list(() -> PgType.declared(message.int32()));
    List<Statement> parsed = client.session().parse(text);
    if (parsed.size() > 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR, "a prepared statement cannot hold several; send them one by one");
    }
    Prepared prepared = new Prepared(parsed.getFirst(), declared);
    statements.put(name, prepared, MemoryEstimator.of(message, prepared.parameterCount()));
    out.signal(Outbox.Signal.PARSE_COMPLETE);
  }

  void bind(Message message) throws IOException {
    String name = message.string();
    portals.vacate(name);
    Prepared prepared = statements.get(message.string());
    Formats formats = Formats.read(message);
    var parameters = prepared.parameters(message.list(message::value), formats, client.session());
    // A portal keeps its statement alive, even after that has been closed.
    long bytes =
        MemoryEstimator.of(message, parameters.size()) + MemoryEstimator.of(prepared.statement());
    portals.put(name, new Portal(client, prepared, parameters, Formats.read(message)), bytes);
    out.signal(Outbox.Signal.BIND_COMPLETE);
  }

  void describe(Message message) throws IOException {
    if (isAboutPortal(message)) {
      portals.get(message.string()).describe();
      return;
    }
    Prepared prepared = statements.get(message.string());
    Description description = prepared.describe(client.session());
    out.parameterTypes(prepared.parameterTypes(description).stream().map(PgType::oid).toList());
    prepared.announce(description.result(), Formats.TEXT, out);
  }

  void execute(Message message) throws IOException {
    Portal portal = portals.get(message.string());
    int limit = message.int32();
    portal.execute(limit > 0 ? limit : Portal.ALL_ROWS);
  }

  void close(Message message) throws IOException {
    Named<?> names = isAboutPortal(message) ? portals : statements;
    names.remove(message.string());
    out.signal(Outbox.Signal.CLOSE_COMPLETE);
  }

  void closePortals() {
    portals.clear();
  }

  private static boolean isAboutPortal(Message message) {
    char kind = message.letter();
    if (kind != STATEMENT && kind != PORTAL) {
      throw Message.violation("a message is about neither a statement nor a portal");
    }
    return kind == PORTAL;
  }
}
