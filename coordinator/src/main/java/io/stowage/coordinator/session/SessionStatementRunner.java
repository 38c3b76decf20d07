package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Does what each kind of statement asks of its session: of the settings, the transaction or a job.
 */
final class SessionStatementRunner {
  private final SessionBinder binder;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final SessionNameResolver names;
  private final TransactionBlock transaction;
  private final KeyedBatch batch;
  private final SessionParser parser;
  private final SessionErrors errors;
  private final SessionStateCharge stateCharge;
  private final StatementRequestBuilder requests;

  /** How many executions of this text are offered to the next job. It follows what jobs take. */
  private int mostGathered;

  private String gatheredText = "";

  SessionStatementRunner(
      SessionBinder binder,
      KeyedBatch batch,
      KeyOutcomes outcomes,
      SessionParser parser,
      SessionErrors errors,
      SessionStateCharge stateCharge) {
    this.binder = binder;
    this.executor = binder.executor();
    this.settings = binder.settings();
    this.names = binder.names();
    this.transaction = binder.transaction();
    this.batch = batch;
    this.parser = parser;
    this.errors = errors;
    this.stateCharge = stateCharge;
    this.requests =
        new StatementRequestBuilder(
            binder, settings, names, transaction, outcomes, new StepMoments(binder));
  }

  StatementReply run(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    writeHeldRowsBefore(statement);
    switch (statement) {
      case SqlStatement.SetSetting set -> set(set);
      case SqlStatement.ResetSetting reset -> {
        if (reset.name().isEmpty() && transaction.isOpen() && !batch.hasLentKey()) {
          // A key names the whole transaction, though no job may have taken it yet.
          transaction.takeKeyUnlessStarted();
        }
        if (KeyedBatch.isEndedBy(reset)) {
          batch.end();
        }
        settings.reset(reset.name(), reset.local());
      }
      case SqlStatement.Begin begin -> {
        boolean isNew = !transaction.isOpen() || transaction.isImplicit();
        batch.endPartUnlessIn(transaction);
        transaction.begin(begin.modes());
        if (isNew) {
          batch.noteBegin(transaction.upcomingKey(), transaction.needsKey());
          batch.rollbacksBeforePart().ifPresent(transaction::recordRollbackAs);
        }
      }
      case SqlStatement.Commit _ -> {
        if (transaction.hasFailed()) {
          transaction.commitAfterFailure();
          batch.noteRollback(true);
          return new StatementReply.Done(CommandTag.of(new SqlStatement.Rollback(""), 0));
        }
        boolean isWithoutWork = transaction.isWithoutWork();
        transaction.commit();
        batch.noteCommit();
        if (isWithoutWork) {
          batch.noteCommitWithoutWork();
        }
      }
      case SqlStatement.Savepoint savepoint -> {
        if (savepoint.action() == SqlStatement.Savepoint.Action.SET) {
          stateCharge.requireRoom(2L * savepoint.name().length());
        }
        transaction.apply(savepoint);
      }
      case SqlStatement.Rollback _ -> {
        boolean hasFailed = transaction.hasHadError();
        transaction.rollBack();
        batch.noteRollback(hasFailed);
      }
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardAll _) -> {
        batch.end();
        settings.reset(Optional.empty(), false);
        settings.reset(Optional.of(SettingDefinition.ROLE.name()), false);
        names.dropTemporaryTables();
      }
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardTemporary _) -> {
        if (transaction.isOpen()) {
          throw new StowageException(
              SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD TEMP cannot run inside a transaction");
        }
        names.dropTemporaryTables();
      }

      case SqlStatement.OnConnection(String _, ConnectionCommand.OnlyChecked command) ->
          command.queries().forEach(this::requireNamesOf);
      case SqlStatement.Several several -> {
        transaction.beginImplicitly();
        several.parts().forEach(binder::requireTargetOf);
        several.parts().forEach(part -> run(part, parameters, origin));
      }
      // Prepared statements and cursors are kept by the gateway, which works on them itself.
      case SqlStatement.OnConnection _, SqlStatement.Empty _ -> {}
      case SqlStatement.CallNight night -> {
        return new NightStatement(executor, transaction).run(night);
      }
      case SqlStatement.ShowSetting show -> {
        return new StatementReply.Rows(settings.show(show));
      }
      case SqlStatement.Planned _,
          SqlStatement.Truncate _,
          SqlStatement.Explain _,
          SqlStatement.CreateTable _,
          SqlStatement.CreateTableFrom _,
          SqlStatement.CopyIn _,
          SqlStatement.CopyFromFiles _,
          SqlStatement.DropTable _,
          SqlStatement.CreateView _,
          SqlStatement.ChangeSchema _,
          SqlStatement.Administer _,
          SqlStatement.CompactTable _,
          SqlStatement.ReplaceSubpartition _,
          SqlStatement.SplitLargePartitions _,
          SqlStatement.Regroup _,
          SqlStatement.AlterColumns _,
          SqlStatement.ChangeIndex _,
          SqlStatement.ChangeSecondLayout _,
          SqlStatement.SplitPartition _ -> {
        return transaction.run(prepare(statement, parameters, origin));
      }
    }
    return new StatementReply.Done(CommandTag.of(statement, 0));
  }

  /** If that fails before a COMMIT, the transaction ends as it does when the COMMIT fails. */
  private void writeHeldRowsBefore(SqlStatement statement) {
    if (HeldRows.mayContinue(statement) || statement instanceof SqlStatement.Rollback) {
      return;
    }
    try {
      transaction.writeHeldRows();
    } catch (StowageException e) {
      if (!(statement instanceof SqlStatement.Commit)) {
        throw e;
      }
      StowageException told = errors.failTransaction(e);
      transaction.commitAfterFailure();
      batch.noteRollback(true);
      throw told;
    }
  }

  /** The first sending of a transaction may have dropped the tables of its repeat. */
  private void requireNamesOf(SqlStatement.Select query) {
    try {
      var _ = binder.bind(query, List.of());
    } catch (StowageException e) {
      // PostgreSQL, too, passes over the tables that the user may not analyze.
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE
          && !batch.isRepeating()
          && transaction
              .earlierSending(query)
              .filter(it -> it.job().failure().isEmpty())
              .isEmpty()) {
        throw e;
      }
    }
  }

  /** See {@link ClientSession#executeSome}. */
  List<CommandTag> runSome(
      SqlStatement write, List<List<ParameterValue>> executions, ParameterOrigin origin) {
    if (!write.text().equals(gatheredText)) {
      gatheredText = write.text();
      mostGathered = Integer.MAX_VALUE;
    }
    List<List<ParameterValue>> offered =
        executions.stream()
            .limit(mostGathered)
            .map(values -> ParameterValue.describedAs(origin.describedTypes(), values))
            .toList();
    var gathered = new GatheredWrite(offered);
    StatementRequest first = prepare(write, executions.getFirst(), origin);
    var reply =
        (StatementReply.Done)
            transaction.run(first.executing(first.parameters(), Optional.of(gathered)));
    int taken = Math.max(1, gathered.rowCounts().size());
    boolean hasFailed = gathered.executions().size() < offered.size();
    mostGathered =
        hasFailed
            ? 2 * taken
            : taken < offered.size() ? 8 * taken : Math.max(mostGathered, 2 * taken);
    return taken == 1
        ? List.of(reply.tag())
        : gathered.rowCounts().stream().map(rows -> CommandTag.of(write, rows)).toList();
  }

  /** Gives a statement that the executor runs its place in the batch and the transaction. */
  private StatementRequest prepare(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    if (ClientSession.isWork(statement)) {
      if (!transaction.hasKey()) {
        batch.requireNoUnkeptQuery(statement);
        batch.expectJobWithoutKey(statement, !transaction.isOpen() || transaction.needsKey());
      }
      if (!ClientSession.isJob(statement) && transaction.hasKey()) {
        // It has no job of its own that could keep its rows.
        transaction.beginImplicitly();
      }
      batch.noteJob(statement, transaction.upcomingKey());
      if (transaction.isOpen()) {
        batch.rollbacksBeforePart().ifPresent(transaction::recordRollbackAs);
      }
    }
    if (statement.isCompound()) {
      transaction.beginImplicitly();
    }
    transaction.prepareFor(statement);
    StatementRequest request = requestFor(statement, parameters, origin);
    if (!ClientSession.isWork(statement) && (transaction.hasKey() || batch.awaitsWork())) {
      binder.requireNoHiddenWork(request);
    }
    return request;
  }

  private StatementRequest requestFor(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    Duration parsed = parser.takeParsingTime();
    try {
      return requests.build(statement, parameters, origin, parsed);
    } catch (StowageException e) {
      throw errors.failBeforeRunning(statement.text(), e);
    }
  }

  void set(SqlStatement.SetSetting setting) {
    if (setting.name().equalsIgnoreCase(SettingDefinition.JOB_KEY.name())) {
      batch.noteKey(setting.value(), transaction.isOpen());
    }
    requireRole(setting.name(), setting.value());
    transaction.set(setting);
  }

  /** The catalog checks the membership again for each statement. */
  void requireRole(String setting, String value) {
    if (setting.equalsIgnoreCase(SettingDefinition.ROLE.name())
        && !value.equals(SettingDefinition.ROLE.initial())) {
      var _ =
          executor.lastRevocationOf(
              binder.user().actingAs(Optional.of(value)), OptionalLong.empty());
    }
  }
}
