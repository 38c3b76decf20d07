package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A portal of PostgreSQL's protocol: a statement together with its parameters' values. It runs
 * once, and its rows may be fetched in several steps.
 */
final class StatementPortal implements AutoCloseable {
  static final long ALL_ROWS = Long.MAX_VALUE;

  private final AuthenticatedClient client;
  private final StatementOrPortalRegistry<PreparedSqlStatement> statements;
  private final PreparedSqlStatement prepared;
  private final List<ParameterValue> parameters;
  private final ValueFormatCodes formats;
  private @Nullable StatementReply reply;
  private @Nullable ResultCursor cursor;
  private boolean executed;
  private long resultBytes;

  /** {@code statements} are all that the client has prepared, which a DEALLOCATE closes. */
  StatementPortal(
      AuthenticatedClient client,
      StatementOrPortalRegistry<PreparedSqlStatement> statements,
      PreparedSqlStatement prepared,
      List<ParameterValue> parameters,
      ValueFormatCodes formats) {
    this.client = client;
    this.statements = statements;
    this.prepared = prepared;
    this.parameters = parameters;
    this.formats = formats;
  }

  /**
   * Answers a Describe message. A SELECT is started here, so that it is not bound twice. A
   * statement that may write must wait for Execute.
   */
  void describe() throws IOException {
    Optional<List<Field>> result =
        prepared.statement() instanceof SqlStatement.Select
            ? fields()
            : prepared.describe(client.session()).result();
    prepared.announce(result, formats, client.out());
  }

  /** Runs the statement if it has not run, and gives the fields of its rows if it has any. */
  Optional<List<Field>> fields() {
    return start() instanceof StatementReply.Rows(ResultRowStream rows)
        ? Optional.of(rows.fields())
        : Optional.empty();
  }

  void execute(long limit) throws IOException {
    if (executed) {
      throw new StowageException(
          SqlState.INVALID_CURSOR_NAME, "the portal has run already; bind the statement again");
    }
    StatementReply started = start();
    // Only a SELECT can be executed again, for more rows, and only if this fetch succeeds.
    executed = true;
    switch (started) {
      case StatementReply.Done(CommandTag tag) -> complete(tag);
      case StatementReply.CopyIn(int columns, CopyInSink sink) ->
          complete(CopyProtocol.in(columns, sink, client.in(), client.out()));
      case StatementReply.CopyOut(ResultRowStream rows) ->
          complete(CommandTag.of(prepared.statement(), CopyProtocol.out(rows, client.out())));
      case StatementReply.Rows(ResultRowStream rows) -> {
        fetch(rows, limit);
        executed = false;
      }
    }
  }

  @Override
  public void close() {
    client.memory().release(resultBytes);
    resultBytes = 0;
    switch (reply) {
      case StatementReply.Rows(ResultRowStream rows) -> rows.close();
      case StatementReply.CopyOut copy -> copy.rows().close();
      case StatementReply.CopyIn copy -> copy.sink().close();
      case StatementReply.Done _ -> {}
      case null -> {}
    }
  }

  private StatementReply start() {
    if (reply == null) {
      if (prepared.statement() instanceof SqlStatement.Deallocate deallocate) {
        deallocate.name().ifPresentOrElse(statements::removeExisting, statements::removeNamed);
      }
      reply = client.session().execute(prepared.statement(), parameters);
      switch (reply) {
        case StatementReply.Rows(ResultRowStream rows) -> reserveFor(rows);
        case StatementReply.CopyOut(ResultRowStream rows) -> reserveFor(rows);
        case StatementReply.CopyIn _, StatementReply.Done _ -> {}
      }
    }
    return reply;
  }

  private void reserveFor(ResultRowStream rows) {
    try {
      client.memory().reserve(rows.bufferBytes());
      resultBytes = rows.bufferBytes();
    } catch (StowageException e) {
      rows.close();
      throw e;
    }
  }

  private void fetch(ResultRowStream rows, long limit) throws IOException {
    if (cursor == null) {
      prepared.requireAsAnnounced(rows.fields());
      cursor = new ResultCursor(rows, formats);
    }
    long sent = cursor.send(limit, client.out());
    if (cursor.hasMore()) {
      client.out().signal(BackendMessageWriter.EmptyMessage.PORTAL_SUSPENDED);
    } else {
      complete(CommandTag.of(prepared.statement(), sent));
    }
  }

  private void complete(CommandTag tag) throws IOException {
    close();
    if (tag.command().isEmpty()) {
      client.out().signal(BackendMessageWriter.EmptyMessage.EMPTY_QUERY);
    } else {
      client.out().complete(tag.toString());
    }
  }
}
