package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.GivenRows;
import io.stowage.sql.bind.InsertForecast;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.bind.ValuesInsert;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers a transaction's INSERTs without a job where their outcome is certain, and holds their
 * rows until one job writes them: before any other statement runs, and so before COMMIT.
 *
 * <p>A series of INSERTs of one form begins with a job. That checks the rights, and makes the
 * transaction conflict with whoever changes the table's definition, or the rows of a table with a
 * key. So what the {@link InsertForecast} knows, if it is still true after that job, stays true, or
 * the transaction fails with 40001.
 *
 * <p>A held write counts as one that has succeeded, and SAVEPOINT is another statement. So no
 * savepoint can take a transaction past rows that could not be written.
 */
final class HeldRows {
  /** A shorter series would not repay the look at its table. */
  private static final int LEAST_ROWS = 16;

  private static final long MOST_KEY_BYTES = 16 << 20;

  /**
   * What it needs of its session.
   *
   * @param hasRoom charges the session's present state to its connection, if that has the memory
   */
  record Session(
      StatementExecutor executor, CancellableWork cancellable, BooleanSupplier hasRoom) {}

  private final Session session;
  private final TransactionWorkspace workspace;
  private Optional<ValuesInsert.Form> form = Optional.empty();
  private long rowsOfSeries;
  private Optional<InsertForecast> forecast = Optional.empty();

  /** Whether the forecast is older than the job that keeps its table from changing. */
  private boolean isUnconfirmed;

  /** Tells the forecast of the latest job's rows, which is needless if the series ends with it. */
  private Optional<BooleanSupplier> catchUp = Optional.empty();

  /** The request of the first held row. */
  private Optional<StatementRequest> first = Optional.empty();

  private Optional<StowageException> failure = Optional.empty();

  /** The statement that was offered last. */
  private Optional<ValuesInsert> latest = Optional.empty();

  HeldRows(Session session, TransactionWorkspace workspace) {
    this.session = session;
    this.workspace = workspace;
  }

  /** Whether it is {@link #tryToHold} that decides if the statement ends a series. */
  static boolean mayContinue(SqlStatement statement) {
    return statement instanceof SqlStatement.Insert || statement instanceof SqlStatement.ChangeRows;
  }

  boolean isEmpty() {
    return first.isEmpty();
  }

  long bytes() {
    return forecast.map(it -> it.rowBytes() + it.keyBytes()).orElse(0L);
  }

  /**
   * The row count of each of the request's executions, if all are now held. Otherwise nothing is
   * held any longer, and the caller must {@link #runAsJob} it.
   */
  Optional<Long> tryToHold(StatementRequest request) {
    latest =
        mayHold(request)
            ? ask(request, () -> ValuesInsert.of(request.statement())).flatMap(it -> it)
            : Optional.empty();
    Optional<ValuesInsert.Form> own = latest.map(ValuesInsert::form);
    if (!own.equals(form) || forecast.filter(it -> it.keyBytes() > MOST_KEY_BYTES).isPresent()) {
      endSeries();
      form = own;
    }
    if (latest.isEmpty()) {
      return Optional.empty();
    }
    ValuesInsert insert = latest.get();
    List<List<ParameterValue>> executions = request.executions();
    rowsOfSeries += (long) executions.size() * insert.rowsEach();
    if (catchUp.filter(note -> !ask(request, note::getAsBoolean).orElse(false)).isPresent()) {
      forecast = Optional.empty();
    }
    catchUp = Optional.empty();
    if (isUnconfirmed) {
      forecast =
          forecast.flatMap(
              made -> withBinder(request, now -> Optional.of(made).filter(it -> it.holdsFor(now))));
    }
    isUnconfirmed = forecast.isEmpty();
    if (forecast.isEmpty()) {
      forecast =
          rowsOfSeries < LEAST_ROWS
              ? Optional.empty()
              : withBinder(request, binder -> InsertForecast.of(binder, insert));
      return Optional.empty();
    }
    InsertForecast known = forecast.get();
    if (!ask(request, () -> known.collect(insert, executions)).orElse(false)) {
      write();
      return Optional.empty();
    }
    first = first.or(() -> Optional.of(request));
    if (known.rowBytes() > InsertForecast.MOST_ROW_BYTES) {
      write();
    }
    if (!session.hasRoom().getAsBoolean()) {
      endSeries();
    }
    return Optional.of((long) insert.rowsEach());
  }

  /** Runs the request that has just not been held. */
  StatementReply runAsJob(StatementRequest request, Supplier<StatementReply> job) {
    Optional<InsertForecast> known = forecast;
    forecast = Optional.empty();
    StatementReply reply = job.get();
    if (known.isPresent()) {
      int taken = request.gathered().map(write -> write.rowCounts().size()).orElse(1);
      List<List<ParameterValue>> written = request.executions().subList(0, Math.max(1, taken));
      ValuesInsert insert = latest.orElseThrow();
      forecast = known;
      catchUp = Optional.of(() -> known.get().noteWritten(insert, written));
    }
    return reply;
  }

  /** Writes what is held, and forgets the table, which the next statement may change. */
  void endSeries() {
    write();
    form = Optional.empty();
    rowsOfSeries = 0;
    forecast = Optional.empty();
    catchUp = Optional.empty();
  }

  private void write() {
    if (first.isPresent()) {
      StatementRequest request = first.get();
      first = Optional.empty();
      GivenRows rows = forecast.orElseThrow().takeRows();
      failure =
          Optional.of(
              new StowageException(
                  SqlState.SERIALIZATION_FAILURE,
                  "another session has changed table \"%s\" under this transaction's INSERTs; try again"
                      .formatted(request.statement().writes().orElseThrow())));
      try {
        long written = write(request, rows);
        failure = failure.filter(_ -> written != rows.rowCount());
      } catch (StowageException e) {
        // A constraint can be violated only by what was committed just before the series began.
        failure = e.state().code().startsWith("23") ? failure : Optional.of(e);
      }
    }
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /** A job that is too large has changed nothing, and each of the statements was small enough. */
  private long write(StatementRequest request, GivenRows rows) {
    try {
      var done =
          (StatementReply.Done)
              workspace.write(
                  request.executing(request.parameters(), Optional.of(GatheredWrite.of(rows))));
      return done.tag().rows().orElse(0);
    } catch (StowageException e) {
      if (e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED || rows.rowCount() == 1) {
        throw e;
      }
      return rows.halves().stream().mapToLong(half -> write(request, half)).sum();
    }
  }

  private Optional<InsertForecast> withBinder(
      StatementRequest request, Function<StatementBinder, Optional<InsertForecast>> work) {
    try {
      return session
          .executor()
          .binderFor(request.with(workspace.within(request.jobSettings(), Optional.empty())))
          .flatMap(work);
    } catch (StowageException _) {
      // The job meets it again.
      return Optional.empty();
    }
  }

  private static boolean mayHold(StatementRequest request) {
    // A key keeps a checksum of a temporary table after each write, and a night a receipt.
    return request.isBetweenBeginAndCommit()
        && request.jobSettings().receipt().isEmpty()
        && !TransactionWorkspace.isTemporary(request.statement());
  }

  /** Empty after an error that the statement's job is to report. */
  private <T> Optional<T> ask(StatementRequest request, Supplier<T> work) {
    Supplier<T> inStatement =
        () ->
            BindingEnvironment.inStatement(
                request.statementStart(), request.jobSettings().user().name(), work);
    try {
      return Optional.of(
          session.cancellable().call(_ -> session.executor().inPlanningTime(inStatement)));
    } catch (StowageException e) {
      if (e.state() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      return Optional.empty();
    } catch (StackOverflowError _) {
      return Optional.empty();
    }
  }
}
