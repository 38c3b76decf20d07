package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ResultPermit;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.PlanningCharge;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgtype.ResultColumn;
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
  private final ConnectionObjects connection;
  private final PreparedSqlStatement prepared;
  private final List<ParameterValue> parameters;
  private final ValueFormatCodes formats;
  private final List<String> pathAtBind;

  /** The statement, or once an EXECUTE has started, the one that it names. */
  private SqlStatement ran;

  private @Nullable StatementReply reply;
  private @Nullable ResultCursor cursor;
  private @Nullable ResultPermit permit;
  private boolean executed;
  private boolean outlivesTransaction;
  private long resultBytes;

  /** When it was opened, as its session counts. */
  private final long position;

  StatementPortal(
      AuthenticatedClient client,
      ConnectionObjects connection,
      PreparedSqlStatement prepared,
      List<ParameterValue> parameters,
      ValueFormatCodes formats) {
    this.client = client;
    this.connection = connection;
    this.prepared = prepared;
    ran = prepared.statement();
    this.parameters = parameters;
    this.formats = formats;
    pathAtBind = client.session().searchPath();
    position = client.session().nextPosition();
  }

  SqlStatement statement() {
    return prepared.statement();
  }

  PreparedSqlStatement prepared() {
    return prepared;
  }

  /** Whether it has yet to run, and may do so in one job with the executions that follow. */
  boolean mayBeGathered() {
    return !executed
        && reply == null
        && client.session().inTransaction()
        && pathAtBind.equals(client.session().searchPath())
        && prepared.mayBeGathered(client.session());
  }

  /** Gives its parameters to a caller that runs the statement in its place. */
  List<ParameterValue> handOver() {
    executed = true;
    reply = new StatementReply.Done(CommandTag.of(ran, 0));
    return parameters;
  }

  boolean isQuery() {
    return prepared.statement() instanceof SqlStatement.Select;
  }

  /** Whether its statement is a query or a write that has yet to run. */
  boolean endsWithRollback() {
    return isQuery() || (reply == null && !statement().changes().isEmpty());
  }

  boolean wasOpenedAfter(long other) {
    return position > other;
  }

  /**
   * Answers a Describe message. A SELECT has been started, and is not bound again. A statement that
   * may write must wait for Execute.
   */
  void describe() throws IOException {
    // A write has no fields, so amid a batch it is not worth a call of the catalog.
    Optional<List<ResultColumn>> result =
        isQuery()
            ? fields()
            : client.session().holdsRows() && mayBeGathered()
                ? Optional.empty()
                : connection.describe(prepared, false).result();
    prepared.announce(result, formats, client.out());
  }

  /** Runs the statement if it has not run, and gives the fields of its rows if it has any. */
  Optional<List<ResultColumn>> fields() {
    return start() instanceof StatementReply.Rows(ResultRowStream rows)
        ? Optional.of(rows.columns())
        : Optional.empty();
  }

  /** Makes this a cursor WITH HOLD. */
  void hold() {
    outlivesTransaction = true;
  }

  boolean outlivesTransaction() {
    return outlivesTransaction;
  }

  /** Runs a query if it has not run, and gives the position among its rows. */
  ResultCursor cursor() {
    if (!(isQuery() && start() instanceof StatementReply.Rows(ResultRowStream rows))) {
      throw new StowageException(SqlState.INVALID_CURSOR_NAME, "the portal is not that of a query");
    }
    return cursorOver(rows);
  }

  /** Throws unless the user may still read the rows of a query that has run. */
  void requirePermit() {
    if (permit != null) {
      permit.require();
    }
  }

  void execute(long limit) throws IOException {
    if (executed) {
      throw new StowageException(
          SqlState.INVALID_CURSOR_NAME, "the portal has run already; bind the statement again");
    }
    if (cursor != null) {
      requirePermit();
    }
    StatementReply started = start();
    // Only a SELECT can be executed again, for more rows, and only if this fetch succeeds.
    executed = true;
    client.session().takeNotices().forEach(client.out()::notice);
    switch (started) {
      case StatementReply.Done(CommandTag tag) -> {
        tag.notice().ifPresent(client.out()::notice);
        complete(tag);
      }
      case StatementReply.CopyIn(int columns, CopyInSink sink) ->
          complete(CopyProtocol.in(ran, columns, sink, client.in(), client.out()));
      case StatementReply.CopyOut(ResultRowStream rows) ->
          complete(CommandTag.of(ran, CopyProtocol.out(ran, rows, client.out())));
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
    if (cursor != null) {
      cursor.markClosed();
    }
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
      requirePathOfBind();
      ran = connection.meaningOf(prepared.statement());
      reply = connection.execute(prepared, parameters, this);
      permit = client.session().permitForLatestResult();
      switch (reply) {
        case StatementReply.Rows(ResultRowStream rows) -> reserveFor(rows);
        case StatementReply.CopyOut(ResultRowStream rows) -> reserveFor(rows);
        case StatementReply.CopyIn _, StatementReply.Done _ -> {}
      }
    }
    return reply;
  }

  /** Names are resolved only now, and must not mean other tables than they did at Bind. */
  private void requirePathOfBind() {
    if (!pathAtBind.equals(client.session().searchPath())
        && statement().names().findAny().isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "search_path has changed since the portal was bound; bind the statement again");
    }
  }

  private void reserveFor(ResultRowStream rows) {
    try {
      long bytes = MessageMemoryEstimator.of(rows, client.memory());
      PlanningCharge.reserveForResult(client.memory(), bytes);
      resultBytes = bytes;
    } catch (StowageException e) {
      rows.close();
      throw e;
    }
  }

  private ResultCursor cursorOver(ResultRowStream rows) {
    if (cursor == null) {
      prepared.requireAsAnnounced(rows);
      cursor = new ResultCursor(rows);
    }
    return cursor;
  }

  private void fetch(ResultRowStream rows, long limit) throws IOException {
    ResultCursor open = cursorOver(rows);
    long sent = open.send(limit, formats, client.out());
    if (open.hasMore()) {
      client.out().signal(BackendMessageWriter.EmptyMessage.PORTAL_SUSPENDED);
    } else {
      complete(CommandTag.of(ran, sent));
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
