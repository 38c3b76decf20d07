package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.gateway.wire.Formats;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A portal of PostgreSQL's protocol: a statement together with its parameters' values. It runs
 * once, and its rows may be fetched in several steps.
 */
final class Portal implements AutoCloseable {
  static final long ALL_ROWS = Long.MAX_VALUE;

  private final Client client;
  private final Prepared prepared;
  private final List<Parameter> parameters;
  private final Formats formats;
  private @Nullable Reply reply;
  private @Nullable Cursor cursor;
  private boolean spent;
  private long resultBytes;

  Portal(Client client, Prepared prepared, List<Parameter> parameters, Formats formats) {
    this.client = client;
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
        prepared.statement() instanceof Statement.Select
            ? fields()
            : prepared.describe(client.session()).result();
    prepared.announce(result, formats, client.out());
  }

  /** Runs the statement if it has not run, and gives the fields of its rows if it has any. */
  Optional<List<Field>> fields() {
    return start() instanceof Reply.Rows(RowStream rows)
        ? Optional.of(rows.fields())
        : Optional.empty();
  }

  void execute(long limit) throws IOException {
    if (spent) {
      throw new StowageException(
          SqlState.INVALID_CURSOR_NAME, "the portal has run already; bind the statement again");
    }
    Reply started = start();
    // Only a SELECT can be executed again, for more rows, and only if this fetch succeeds.
    spent = true;
    switch (started) {
      case Reply.Done(Tag tag) -> complete(tag);
      case Reply.CopyIn(int columns, CopySink sink) ->
          complete(Copy.in(columns, sink, client.in(), client.out()));
      case Reply.CopyOut(RowStream rows) ->
          complete(Tag.of(prepared.statement(), Copy.out(rows, client.out())));
      case Reply.Rows(RowStream rows) -> {
        fetch(rows, limit);
        spent = false;
      }
    }
  }

  @Override
  public void close() {
    client.memory().release(resultBytes);
    resultBytes = 0;
    switch (reply) {
      case Reply.Rows(RowStream rows) -> rows.close();
      case Reply.CopyOut copy -> copy.rows().close();
      case Reply.CopyIn copy -> copy.sink().close();
      case Reply.Done _ -> {}
      case null -> {}
    }
  }

  private Reply start() {
    if (reply == null) {
      reply = client.session().execute(prepared.statement(), parameters);
      switch (reply) {
        case Reply.Rows(RowStream rows) -> reserveFor(rows);
        case Reply.CopyOut(RowStream rows) -> reserveFor(rows);
        case Reply.CopyIn _, Reply.Done _ -> {}
      }
    }
    return reply;
  }

  private void reserveFor(RowStream rows) {
    try {
      client.memory().reserve(rows.bufferBytes());
      resultBytes = rows.bufferBytes();
    } catch (StowageException e) {
      rows.close();
      throw e;
    }
  }

  private void fetch(RowStream rows, long limit) throws IOException {
    if (cursor == null) {
      prepared.requireAsAnnounced(rows.fields());
      cursor = new Cursor(rows, formats);
    }
    long sent = cursor.send(limit, client.out());
    if (cursor.hasMore()) {
      client.out().signal(Outbox.Signal.PORTAL_SUSPENDED);
    } else {
      complete(Tag.of(prepared.statement(), sent));
    }
  }

  private void complete(Tag tag) throws IOException {
    close();
    if (tag.command().isEmpty()) {
      client.out().signal(Outbox.Signal.EMPTY_QUERY);
    } else {
      client.out().complete(tag.toString());
    }
  }
}
