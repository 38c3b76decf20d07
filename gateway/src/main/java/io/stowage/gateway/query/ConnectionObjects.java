package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.session.EvaluatedArguments;
import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Optional;

/**
 * A connection's prepared statements and portals, and the SQL statements that work on them. As in
 * PostgreSQL, PREPARE makes what a Parse message makes, and a cursor is a portal.
 */
final class ConnectionObjects {
  private final AuthenticatedClient client;
  private final StatementOrPortalRegistry<PreparedSqlStatement> statements;
  private final StatementOrPortalRegistry<StatementPortal> portals;

  ConnectionObjects(AuthenticatedClient client) {
    this.client = client;
    statements =
        new StatementOrPortalRegistry<>(
            "prepared statement",
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT,
            client.memory(),
            _ -> {});
    portals =
        new StatementOrPortalRegistry<>(
            "portal",
            SqlState.INVALID_CURSOR_NAME,
            SqlState.DUPLICATE_CURSOR,
            client.memory(),
            StatementPortal::close);
    client
        .session()
        .onRollback(
            kept ->
                portals.removeIf(
                    portal -> portal.endsWithRollback() && portal.wasOpenedAfter(kept)));
  }

  StatementOrPortalRegistry<PreparedSqlStatement> statements() {
    return statements;
  }

  StatementOrPortalRegistry<StatementPortal> portals() {
    return portals;
  }

  /** A portal without a name, whose rows are sent as text. */
  StatementPortal portalFor(SqlStatement statement, List<ParameterValue> parameters) {
    return new StatementPortal(
        client,
        this,
        new PreparedSqlStatement(statement, List.of(), client.session().timeZone()),
        parameters,
        ValueFormatCodes.TEXT);
  }

  /** The statement that an EXECUTE names, or else the statement itself. */
  SqlStatement meaningOf(SqlStatement statement) {
    return statement
            instanceof SqlStatement.OnConnection(String _, ConnectionCommand.Execute execute)
        ? named(execute).statement()
        : statement;
  }

  StatementDescription describe(PreparedSqlStatement prepared, boolean withParameters) {
    return switch (prepared.statement()) {
      case SqlStatement.OnConnection(String _, ConnectionCommand.Execute execute) ->
          new StatementDescription(
              List.of(), named(execute).describe(client.session(), false).result());
      case SqlStatement.OnConnection(String _, ConnectionCommand.Fetch fetch)
          when !fetch.isMove() ->
          new StatementDescription(List.of(), Optional.of(cursorOf(fetch).slice(0).columns()));
      default -> prepared.describe(client.session(), withParameters);
    };
  }

  /** Runs any statement. The portal that it is {@code running} in survives whatever that closes. */
  StatementReply execute(
      PreparedSqlStatement sent, List<ParameterValue> parameters, StatementPortal running) {
    SqlStatement statement = sent.statement();
    ClientSession session = client.session();
    boolean wasInTransaction = session.inTransaction();
    if (wasInTransaction
        && statement
            instanceof SqlStatement.OnConnection(String _, ConnectionCommand.DiscardAll _)) {
      throw new StowageException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    StatementReply reply =
        session.execute(
            sent.statementFor(session),
            parameters,
            new ParameterOrigin(sent.describedTypes(), Optional.empty()));
    if (wasInTransaction && !session.inTransaction()) {
      portals.removeIf(portal -> !portal.equals(running) && !portal.outlivesTransaction());
    }
    if (statement instanceof SqlStatement.OnConnection(String _, ConnectionCommand command)) {
      switch (command) {
        case ConnectionCommand.Execute execute -> {
          PreparedSqlStatement prepared = named(execute);
          SqlStatement target = prepared.statementFor(session);
          Optional<EvaluatedArguments> arguments =
              session.onBehalfOf(
                  target, () -> execute.arguments().map(list -> prepared.evaluate(list, session)));
          List<Optional<String>> values =
              arguments.map(EvaluatedArguments::values).orElse(List.of());
          return session.execute(
              target,
              session.onBehalfOf(target, () -> prepared.parameters(values, session)),
              new ParameterOrigin(
                  prepared.describedTypes(), arguments.map(EvaluatedArguments::meaning)));
        }
        case ConnectionCommand.Fetch fetch -> {
          return fetch(statement, fetch);
        }
        case ConnectionCommand.Prepare prepare -> prepare(prepare);
        case ConnectionCommand.Declare declare -> declare(declare, parameters);
        case ConnectionCommand.Deallocate(Optional<String> name) ->
            name.ifPresentOrElse(statements::removeExisting, statements::removeNamed);
        case ConnectionCommand.Close(Optional<String> name) ->
            name.ifPresentOrElse(portals::removeExisting, () -> closePortalsBut(running));
        case ConnectionCommand.DiscardAll _ -> {
          statements.removeNamed();
          closePortalsBut(running);
        }

        case ConnectionCommand.Ignored _,
            ConnectionCommand.OnlyChecked _,
            ConnectionCommand.DiscardTemporary _ -> {}
      }
    }
    return reply;
  }

  private void closePortalsBut(StatementPortal running) {
    portals.removeIf(portal -> !portal.equals(running));
  }

  private PreparedSqlStatement named(ConnectionCommand.Execute execute) {
    PreparedSqlStatement prepared = statements.get(execute.name());
    if (prepared.statement() instanceof SqlStatement.OnConnection) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "EXECUTE cannot run a statement about cursors or prepared statements");
    }
    return prepared;
  }

  /** As in PostgreSQL, a parameter's type has no precision or length. */
  private void prepare(ConnectionCommand.Prepare prepare) {
    statements.makeAvailable(prepare.name());
    var prepared =
        new PreparedSqlStatement(
            detached(prepare.statement()),
            prepare.types().stream()
                .map(type -> Optional.of(type.withModifier(PgType.NO_MODIFIER)))
                .toList(),
            client.session().timeZone());

    var _ = prepared.parameterTypes(prepared.describe(client.session(), true));
    statements.put(
        prepare.name(),
        prepared,
        MessageMemoryEstimator.of(prepare.statement(), List.of())
            + MessageMemoryEstimator.of(prepare.name().length(), prepared.parameterCount()));
  }

  /** The query runs now, so the cursor sees the tables as they are now. */
  private void declare(ConnectionCommand.Declare declare, List<ParameterValue> parameters) {
    if (!declare.withHold() && !client.session().inTransaction()) {
      throw new StowageException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "a cursor needs a transaction block; send BEGIN first, or declare it WITH HOLD");
    }
    portals.makeAvailable(declare.name());
    StatementPortal portal = portalFor(detached(declare.query()), parameters);
    if (declare.withHold()) {
      portal.hold();
    }
    portals.put(declare.name(), portal, MessageMemoryEstimator.of(declare.query(), parameters));
    try {
      var _ = portal.cursor();
    } catch (RuntimeException e) {
      portals.remove(declare.name());
      throw e;
    }
  }

  private StatementReply fetch(SqlStatement statement, ConnectionCommand.Fetch fetch) {
    portals.get(fetch.cursor()).requirePermit();
    ResultCursor cursor = cursorOf(fetch);
    long ahead =
        fetch.count()
            - (fetch.direction() == ConnectionCommand.Fetch.Direction.ABSOLUTE
                ? cursor.position()
                : 0);
    // FETCH 0 asks for the current row again, if there is one.
    if (fetch.count() < 0
        || ahead < 0
        || (ahead == 0 && !fetch.isMove() && cursor.position() > 0)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a cursor can only move forward; declare it again to start over");
    }
    long rows =
        fetch.direction() == ConnectionCommand.Fetch.Direction.FORWARD ? ahead : Math.min(ahead, 1);
    if (ahead == 0 && fetch.isMove()) {
      return new StatementReply.Done(CommandTag.of(statement, cursor.isOnRow() ? 1 : 0));
    }
    var _ = cursor.skip(ahead - rows);
    return fetch.isMove()
        ? new StatementReply.Done(CommandTag.of(statement, cursor.skip(rows)))
        : new StatementReply.Rows(cursor.slice(rows));
  }

  /**
   * Parses a statement from its own text, so that keeping it does not keep the script around it.
   */
  private static SqlStatement detached(SqlStatement statement) {
    return StatementParser.parseOne(statement.text());
  }

  private ResultCursor cursorOf(ConnectionCommand.Fetch fetch) {
    return portals.get(fetch.cursor()).cursor();
  }
}
