package io.stowage.gateway.jobapi;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.gateway.query.MessageMemoryEstimator;
import io.stowage.gateway.query.StatementErrors;
import io.stowage.gateway.server.SessionRegistry;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.gateway.wire.PlanningCharge;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One statement that was submitted over HTTP, in a session of its own. The session ends with the
 * statement. The outcome and the latest page of rows are kept until the job is discarded, so that a
 * client can ask again for an answer that it lost.
 */
final class HttpJob {
  private static final int PAGE_BYTES = 128 << 10;
  private static final int MAX_WAITING_POLLS = 4;
  private static final Duration CANCEL_INTERVAL = Duration.ofMillis(100);

  /** JSON may spell one byte with six, and the page is copied once more when it is complete. */
  private static final int JSON_BYTES_PER_BYTE = 12;

  private final UserIdentity owner;
  private final ClientSession session;
  private final SessionMemory memory;
  private final Runnable unregisterSession;
  private final CompletableFuture<Boolean> executed = new CompletableFuture<>();
  private final AtomicBoolean cancelled = new AtomicBoolean();
  private final Semaphore waitingPolls = new Semaphore(MAX_WAITING_POLLS);
  private volatile HttpJobState state = new HttpJobState.Running();

  /** Guards the fields below, and every change of a state that is Ready. */
  private final ReentrantLock fetching = new ReentrantLock();

  private @Nullable SqlStatement statement;
  private long statementBytes;

  /** Whether the statement has returned, and has changed something by then. */
  private volatile boolean isPublished;

  private long fetchedRows;
  private int nextPage;
  private byte[] latestPage = new byte[0];

  HttpJob(
      UserIdentity owner, ClientSession session, SessionMemory memory, Runnable unregisterSession) {
    this.owner = owner;
    this.session = session;
    this.memory = memory;
    this.unregisterSession = unregisterSession;
  }

  UserIdentity owner() {
    return owner;
  }

  OptionalLong id() {
    return session.latestJobId();
  }

  HttpJobState state() {
    return state;
  }

  /**
   * Starts the statement on a thread of its own, once its text has been counted against the user's
   * memory.
   */
  void start(HttpJobRequest request, long requestBytes) {
    failOnError(
        () -> {
          try {
            reserve(requestBytes);
          } catch (StowageException e) {
            throw request.key().map(key -> session.refuse(key, e)).orElse(e);
          }
          SessionRegistry.startThread("http-job", () -> failOnError(() -> executeCharged(request)));
        });
  }

  /** The state once the statement has stopped running, or after that time. */
  HttpJobState await(Duration time) {
    if (waitingPolls.tryAcquire()) {
      try {
        var _ =
            executed.copy().completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS).join();
      } finally {
        waitingPolls.release();
      }
    }
    return state;
  }

  /** The page with that number, which must be the next one or the one before it. */
  byte[] page(int number) {
    if (!fetching.tryLock()) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE, "another request is fetching this job's rows; try again");
    }
    try {
      boolean isRepeat = number < nextPage;
      if (number == nextPage && state instanceof HttpJobState.Ready(ResultRowStream rows)) {
        failOnError(() -> fetchPage(rows));
      }
      if (state instanceof HttpJobState.Failed(StowageException error)) {
        throw error;
      }
      if (number == nextPage && isPublished && state instanceof HttpJobState.Done) {
        // The rest of its plan was given up, and an error would say that nothing was published.
        return JobApiJson.page(List.of(), 0, true);
      }
      if (number != nextPage - 1) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the job has no page %d to fetch; wait until it is ready, and fetch its pages in order from 0"
                .formatted(number));
      }
      if (isRepeat) {
        session.permitForLatestResult().require();
      }
      return latestPage;
    } finally {
      fetching.unlock();
    }
  }

  /** Asks for the statement to be cancelled, and returns at once. It may succeed all the same. */
  void cancel() {
    if (cancelled.compareAndSet(false, true)) {
      Thread.ofVirtual().name("http-cancel").start(this::cancelUntilEnded);
    }
  }

  /** Cancels the statement, and frees what was kept for the client. */
  void discard() {
    cancel();
    var _ = executed.thenRun(memory::close);
  }

  private void cancelUntilEnded() {
    // A session ignores a cancellation that arrives before its statement has started.
    do {
      session.cancel();
    } while (!executed
        .copy()
        .completeOnTimeout(false, CANCEL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join());
    session.cancel();
    fetching.lock();
    try {
      if (state instanceof HttpJobState.Ready) {
        fail(
            new StowageException(
                SqlState.QUERY_CANCELED, "the statement was cancelled at its client's request"));
      }
    } finally {
      fetching.unlock();
    }
  }

  private void executeCharged(HttpJobRequest request) {
    var _ =
        PlanningCharge.during(
            memory,
            () -> {
              execute(request);
              return true;
            });
  }

  private void execute(HttpJobRequest request) {

    request.settings().forEach(session::set);
    List<SqlStatement> statements = session.parse(request.sql());
    if (statements.size() != 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR,
          "a job is one statement; submit each by itself, with its settings in \"settings\"");
    }
    statement = statements.getFirst();
    if (statement instanceof SqlStatement.CopyIn
        || statement instanceof SqlStatement.CopyOut
        || statement instanceof SqlStatement.CreateTableFrom) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "STDIN and STDOUT need PostgreSQL's protocol; over HTTP use INSERT and SELECT");
    }
    if (needsSession(statement)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "transactions, SET, temporary tables, cursors and prepared statements need PostgreSQL's protocol, since over HTTP each job has a session of its own; give settings in \"settings\"");
    }
    StatementReply reply = session.runAsMessage(statement, request.parameters());
    isPublished =
        statement instanceof SqlStatement.Explain explain
            && explain.analyze()
            && (explain.writes().isPresent() || explain.statement().writesOutside());
    switch (reply) {
      case StatementReply.Done(CommandTag tag) -> end(new HttpJobState.Done(tag));
      case StatementReply.Rows(ResultRowStream rows) -> {
        long bytes = MessageMemoryEstimator.of(rows, memory);
        PlanningCharge.reserveForResult(memory, bytes);
        statementBytes += bytes;
        state = new HttpJobState.Ready(rows);
        executed.complete(true);
      }
      case StatementReply.CopyIn _, StatementReply.CopyOut _ ->
          throw new IllegalStateException("COPY was not refused");
    }
  }

  /** Whether the statement's effect would silently end with this job. */
  private boolean needsSession(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.OnConnection(_, ConnectionCommand.OnlyChecked _) -> false;
      case SqlStatement.OnConnection _,
          SqlStatement.Begin _,
          SqlStatement.Commit _,
          SqlStatement.Rollback _,
          SqlStatement.Savepoint _,
          SqlStatement.SetSetting _,
          SqlStatement.ResetSetting _ ->
          true;
      default ->
          session.searchPath().contains(ObjectNames.TEMPORARY_SCHEMA)
              ? session.onBehalfOf(
                  statement, () -> isTemporary(session.withNamesResolved(statement)))
              : isTemporary(statement);
    };
  }

  private static boolean isTemporary(SqlStatement statement) {
    return statement.changes().stream().anyMatch(ObjectNames::isTemporary);
  }

  private void fetchPage(ResultRowStream rows) {
    session.permitForLatestResult().require();
    memory.release(latestPage.length);
    latestPage = new byte[0];
    List<EncodedResultRows> batches = new ArrayList<>();
    long reserved = 0;
    boolean last = false;
    while (!last && reserved < (long) JSON_BYTES_PER_BYTE * PAGE_BYTES) {
      Optional<EncodedResultRows> batch = rows.next();
      last = batch.isEmpty();
      if (batch.isPresent()) {
        long bytes =
            JSON_BYTES_PER_BYTE
                * ((long) batch.get().values().shared().length + batch.get().rows());
        reserve(bytes);
        reserved += bytes;
        batches.add(batch.get());
        fetchedRows += batch.get().rows();
      }
    }
    byte[] page = JobApiJson.page(batches, rows.fields().size(), last);
    memory.release(reserved);
    statementBytes -= reserved;
    memory.reserve(page.length);
    latestPage = page;
    nextPage++;
    if (last) {
      end(new HttpJobState.Done(CommandTag.of(Objects.requireNonNull(statement), fetchedRows)));
    }
  }

  /** Reserves memory until the statement ends. */
  private void reserve(long bytes) {
    memory.reserve(bytes);
    statementBytes += bytes;
  }

  private void failOnError(Runnable step) {
    StatementErrors.of(step::run).ifPresent(this::fail);
  }

  /** Once a write is published, an error or a cancellation can cost only the rows of its plan. */
  private void fail(StowageException error) {
    end(
        isPublished
            ? new HttpJobState.Done(CommandTag.of(Objects.requireNonNull(statement), 0))
            : new HttpJobState.Failed(session.settle(error)));
  }

  private void end(HttpJobState outcome) {
    session.close();
    unregisterSession.run();
    memory.release(statementBytes);
    statementBytes = 0;
    statement = null;
    state = outcome;
    executed.complete(true);
  }
}
