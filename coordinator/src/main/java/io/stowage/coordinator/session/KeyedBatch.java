package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.request.BatchQueryKey;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.analyzer.RandomValuePlanner;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Carries a key from one transaction to the next: over the parts into which a client cuts one
 * batch, and to the retry of a transaction that was rolled back. Each part gets a key of its own,
 * so a batch that is sent again goes on where it was interrupted.
 *
 * <pre>
 * SET job_key = 'k'
 * INSERT INTO t ...      "k"
 * INSERT INTO t ...      "k (batch part 2)"
 * DELETE FROM u          "k (batch part 3)" if the batch is declared, and otherwise no key
 * </pre>
 *
 * <p>The protocol does not say where a batch ends. Under {@code job_key_scope = batch} it ends with
 * the next SET or RESET of the key. Otherwise a write like those before it may be a part, or may be
 * another program's on a pooled connection. While its part has no job, both want it to run, and it
 * is recorded as that part. Once the part has one, the first wants it skipped and the second does
 * not, so it is refused.
 */
final class KeyedBatch {
  private static final int MOST_SHAPES = 1000;

  /** The functions whose values depend on the time. */
  private static final Set<String> CLOCK_WORDS =
      SqlToken.words(
          "now age transaction_timestamp statement_timestamp current_date current_time current_timestamp localtime localtimestamp");

  /** {@code query} is empty, or else names a query that comes before this part. */
  private record Part(String batch, int number, String query) {
    Part(String batch, int number) {
      this(batch, number, "");
    }

    String key() {
      return number == 1 && query.isEmpty() ? batch : partOf(batch, query + "batch part " + number);
    }
  }

  private final SessionSettings settings;
  private final KeyOutcomes outcomes;

  /** The part that is being sent, and whether its key was set here and not by the client. */
  private Optional<Part> current = Optional.empty();

  private boolean isLent;

  /** Whether it has had an error that is not the outcome of its key. */
  private boolean isUnspent;

  /** Whether it is within BEGIN and COMMIT, and whether it had its key at that BEGIN. */
  private boolean isBlock;

  private boolean precedesBlock;

  /**
   * Its writes without parameters in the extended protocol, as in a JDBC batch of any statements.
   */
  private int listedWrites;

  /** Whether it has had a write, and whether a query of other tables beside system tables. */
  private boolean hasWrite;

  private boolean hasLookup;

  /** The part that may follow. If it is a retry, any write or BEGIN is that part. */
  private Optional<Part> next = Optional.empty();

  private boolean isRetry;
  private boolean followsList;

  /** How many transactions have been rolled back since a part last had an outcome. */
  private int rollbacks;

  /** How many queries have been recorded since then. */
  private int queries;

  /**
   * A key that a transaction without work has left. It may be meant for the next work, or for work
   * that turned out to be none.
   */
  private Optional<String> unusedKey = Optional.empty();

  /** Digests of the kinds and tables of the batch's writes. */
  private final Set<String> shapes = new HashSet<>();

  KeyedBatch(SessionSettings settings, KeyOutcomes outcomes) {
    this.settings = settings;
    this.outcomes = outcomes;
  }

  /** The key of a part of what was sent under another. It is no longer than a key may be. */
  static String partOf(String key, String part) {
    String suffix = " (%s)".formatted(part);
    return (key.length() + suffix.length() <= JobSubmission.MAX_KEY_CHARS
            ? key
            : JobSubmissionCodec.digestOf(key))
        + suffix;
  }

  /** Whether a statement sets or resets the key. */
  static boolean isEndedBy(SqlStatement statement) {
    String key = SettingDefinition.JOB_KEY.name();
    return switch (statement) {
      case SqlStatement.SetSetting set -> set.name().equalsIgnoreCase(key);
      case SqlStatement.ResetSetting reset -> reset.name().stream().allMatch(key::equalsIgnoreCase);
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardAll _) -> true;
      case SqlStatement.Select select ->
          Stream.of("set_config", key)
              .allMatch(
                  word ->
                      select.query().tokens().stream()
                          .anyMatch(token -> token.value().equalsIgnoreCase(word)));
      default -> false;
    };
  }

  /**
   * A declared batch may go by what its queries answer, so each is recorded beside the parts. It
   * takes no part's number, since not every sending need have it.
   */
  boolean expectQuery(SqlStatement.Select query, BooleanSupplier isAlone) {
    boolean getsKey =
        current.isEmpty()
            && next.isPresent()
            && isDeclared()
            && !settings.hasKey()
            && mayAnswerOtherwise(query)
            && ClientSession.isWork(query)
            && !isEndedBy(query)
            && isAlone.getAsBoolean();
    if (getsKey) {
      lend(recordOf(query));
    }
    return getsKey;
  }

  /** A query that has failed is tried again, unless a later part has gone by that failure. */
  private Part recordOf(SqlStatement.Select query) {
    Part part = next.orElseThrow();
    String digest = JobSubmissionCodec.digestOf(query.text()).substring(0, 8);
    IntFunction<Part> tried =
        times ->
            new Part(part.batch(), part.number(), BatchQueryKey.markOf(queries + 1, digest, times));
    int times = 1;
    while (outcomes.holderOf(tried.apply(times).key()).flatMap(it -> it.job().failure()).isPresent()
        && (!isRepeating() || outcomes.holderOf(tried.apply(times + 1).key()).isPresent())) {
      times++;
    }
    return tried.apply(times);
  }

  /**
   * For a write outside a transaction, before it can fail. Sets its key if it continues the batch.
   */
  void expect(SqlStatement write, BooleanSupplier getsOwnKey) {
    if (current.isPresent()) {
      return;
    }
    if (settings.hasKey()) {
      start(settings.key().orElseThrow());
      noteShape(write);
    } else if (next.isPresent()
        && (isRetry || isDeclared() || mayContinue(write))
        && !getsOwnKey.getAsBoolean()) {
      if (!isRetry && !isDeclared()) {
        requireNoJob(next.get());
      }
      lend(next.get());
    }
  }

  /** For a BEGIN, with the key that its transaction has or is going to take. */
  void noteBegin(Optional<String> key, boolean mayTakeKey) {
    if (key.isPresent()) {
      start(key.get());
    } else if (mayTakeKey && next.isPresent() && (isRetry || isDeclared())) {
      lend(next.get());
    }
    isBlock = true;
    precedesBlock = current.isPresent();
    noteOtherWork();
  }

  /** For a transaction that is a part of a declared batch, the rollbacks before it. */
  OptionalInt rollbacksBeforePart() {
    return current.isPresent() && isDeclared() ? OptionalInt.of(rollbacks) : OptionalInt.empty();
  }

  /** For the COMMIT of a transaction that has run no job. */
  void noteCommitWithoutWork() {
    if (!isDeclared() && settings.hasKey()) {
      unusedKey = settings.takeKey();
    }
  }

  /** Whether the next job is going to have a key, unless it is refused. */
  boolean expectsKey() {
    return settings.hasKey() || unusedKey.isPresent();
  }

  /** Whether some work to come may be a repeat, although no key is set. */
  boolean awaitsWork() {
    return (isDeclared() && next.isPresent()) || unusedKey.isPresent();
  }

  /** For a statement without a key. */
  void requireNoUnkeptQuery(SqlStatement statement) {
    if (!ImplicitTransactionRule.mayWrite(statement)
        && isDeclared()
        && mayAnswerOtherwise(statement)
        && isRepeating()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an earlier sending of this batch got further, and the rows of this query were not kept; send it before SET job_key");
    }
  }

  /** Gives a job the key that may be meant for it, and refuses one that may be a repeat. */
  void expectJobWithoutKey(SqlStatement statement, boolean mayTakeKey) {
    if (unusedKey.isEmpty()) {
      return;
    }
    String key = unusedKey.get();
    Optional<KeyHolder> holder = outcomes.holderOf(key);
    if (holder.isEmpty()) {
      unusedKey = Optional.empty();
      if (mayTakeKey) {
        settings.set(SettingDefinition.JOB_KEY.name(), key, false);
        precedesBlock = isBlock;
      }
    } else if (ImplicitTransactionRule.mayWrite(statement)
        || (mayAnswerOtherwise(statement) && hasHad(holder.get(), statement))) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this statement has not run, since the key \"%s\", which has a job and was left by a transaction without work, may or may not be meant for it; if it is, SET that key again in this statement's own transaction, and otherwise RESET job_key"
              .formatted(key));
    }
  }

  /** A pool's {@code SELECT 1} does not, and may come in one sending only. */
  private static boolean mayAnswerOtherwise(SqlStatement query) {
    return !query.reads().isEmpty()
        || TokenCursor.of(query.text()).takeUntil(_ -> false).stream()
            .filter(SqlToken::isName)
            .map(SqlToken::value)
            .anyMatch(
                word ->
                    ExternalTableName.FUNCTIONS.contains(word)
                        || RandomValuePlanner.isRandom(word)
                        || CLOCK_WORDS.contains(word));
  }

  private static boolean hasHad(KeyHolder holder, SqlStatement query) {
    String text = JobSubmissionCodec.digestOf(query.text());
    return holder.sent().statement().equals(text)
        || holder.replies().results().stream().anyMatch(kept -> kept.statement().equals(text));
  }

  /** For each job, with the key that names it. */
  void noteJob(SqlStatement statement, Optional<String> key) {
    if (key.isEmpty()) {
      noteOtherWork();
      return;
    }
    start(key.get());
    hasWrite |= ImplicitTransactionRule.mayWrite(statement);
    hasLookup |= !ClientSession.isJob(statement);
    if (isDeclared()) {
      // The later parts would otherwise run without a key, if this one is rolled back.
      settings.keepThroughRollback(SettingDefinition.JOB_KEY_SCOPE);
    }
    if (ImplicitTransactionRule.mayWrite(statement)) {
      noteShape(statement);
    }
  }

  /** For each write of the extended protocol. */
  void noteStep(SqlStatement write) {
    listedWrites += hasParameters(write) ? 0 : 1;
  }

  /**
   * A part keeps its number until it has an outcome. Otherwise a retry would be stored under a
   * later number, and a repeat that needs no retry would store it again under this one.
   */
  void noteError(StowageException told) {
    boolean isCertain = isDeclared() || isRetry;
    isUnspent |=
        told.state() == SqlState.INSUFFICIENT_RESOURCES
            ? isCertain || isLent
            : isCertain
                && (told.state().leavesOutcomeUnknown() || told instanceof KeyMismatchException);
  }

  void noteCommit() {
    isUnspent = false;
    endPart();
  }

  /** As in PostgreSQL, a key that was set within the transaction goes with it. */
  void noteRollback(boolean hasFailed) {
    boolean mayRetry = precedesBlock && (isUnspent || !hasFailed);
    isUnspent |= !hasFailed;
    rollbacks += hasFailed ? 0 : 1;
    endPart();
    isRetry |= mayRetry;
  }

  /** For the end of a transaction. A part that has not taken its key does not count. */
  void endPart() {
    if (current.isPresent()) {
      Part part = current.get();
      boolean hasTakenKey = !settings.key().equals(Optional.of(part.key()));
      if (hasTakenKey && hasLookup && !hasWrite && !isUnspent && !isDeclared()) {
        // Its client may have counted it among the queries that leave a key to the next work.
        unusedKey = Optional.of(partOf(part.key(), "next"));
      }
      if (hasTakenKey && part.query().isEmpty()) {
        queries = isUnspent ? queries : 0;
        next = Optional.of(isUnspent ? part : new Part(part.batch(), part.number() + 1));
        rollbacks = isUnspent ? rollbacks : 0;
        isRetry = false;
        followsList = listedWrites > 1 && !isBlock;
        if (isBlock) {
          shapes.clear();
        }
      } else if (hasTakenKey) {
        queries += isUnspent ? 0 : 1;
      } else if (isLent) {
        var _ = settings.takeKey();
      }
    }
    current = Optional.empty();
    isLent = false;
    isUnspent = false;
    isBlock = false;
    precedesBlock = false;
    hasWrite = false;
    hasLookup = false;
    listedWrites = 0;
  }

  /** For a SET of the key. Within its own transaction that changes nothing. */
  void noteKey(String key, boolean isInTransaction) {
    if (!isInTransaction || !current.equals(Optional.of(new Part(key, 1)))) {
      end();
    } else {
      isLent = false;
    }
  }

  void end() {
    if (isLent) {
      var _ = settings.takeKey();
    }
    current = Optional.empty();
    next = Optional.empty();
    isLent = false;
    isRetry = false;
    precedesBlock = false;
    rollbacks = 0;
    queries = 0;
    unusedKey = Optional.empty();
  }

  /** For a key that is being taken, by a job or by an error on the way to one. */
  void start(String key) {
    if (current.filter(part -> part.key().equals(key)).isEmpty()) {
      current = Optional.of(new Part(key, 1));
      next = Optional.empty();
      isLent = false;
      isRetry = false;
      shapes.clear();
    }
  }

  private void lend(Part part) {
    requireKeyedParts(part);
    settings.set(SettingDefinition.JOB_KEY.name(), part.key(), false);
    current = Optional.of(part);
    isLent = true;
  }

  private void noteOtherWork() {
    if (!isRetry && !isDeclared()) {
      next = Optional.empty();
    }
  }

  /** Whether an earlier sending of this declared batch has got further. */
  boolean isRepeating() {
    return isDeclared() && next.map(Part::key).flatMap(outcomes::holderOf).isPresent();
  }

  /** Whether the present key was set here, and not by the client. */
  boolean hasLentKey() {
    return isLent;
  }

  boolean isDeclared() {
    return outcomes.isBatchDeclared();
  }

  private boolean mayContinue(SqlStatement write) {
    return shapes.size() == MOST_SHAPES
        || shapes.contains(shapeOf(write))
        || (followsList && !hasParameters(write));
  }

  private void requireKeyedParts(Part part) {
    Optional<RepeatCheck> old =
        Optional.of(part.batch())
            .filter(_ -> part.number() == 2)
            .flatMap(outcomes::holderOf)
            .map(holder -> new RepeatCheck(part.batch(), holder))
            .filter(RepeatCheck::isOld);
    if (old.isPresent()) {
      // Its release ran all parts but the first without a key.
      throw old.get().inDoubt();
    }
  }

  private void requireNoJob(Part part) {
    Optional<KeyHolder> holder = outcomes.holderOf(part.key());
    if (holder.isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this write has not run, since it may or may not repeat job %d, which followed an earlier sending of the key \"%s\"; if they are one batch, SET job_key_scope = batch and send it again, and otherwise RESET job_key before this write"
              .formatted(holder.get().job().id(), part.batch()));
    }
  }

  private void noteShape(SqlStatement write) {
    if (shapes.size() < MOST_SHAPES) {
      shapes.add(shapeOf(write));
    }
  }

  private static String shapeOf(SqlStatement write) {
    SqlStatement plain = plain(write);
    String kind =
        switch (plain) {
          case SqlStatement.ChangeRows change -> change.syntax().verb().name();
          case SqlStatement.OnConnection(String _, ConnectionCommand.Execute execute) ->
              "EXECUTE " + execute.name();
          default -> plain.getClass().getName();
        };
    return JobSubmissionCodec.digestOf(kind + plain.changes());
  }

  private static boolean hasParameters(SqlStatement write) {
    return plain(write) instanceof SqlStatement.Planned planned && planned.parameters() > 0;
  }

  private static SqlStatement plain(SqlStatement statement) {
    return statement instanceof SqlStatement.WriteToIceberg iceberg ? iceberg.write() : statement;
  }

  /** A part lasts as long as its transaction. */
  void endPartUnlessIn(TransactionBlock transaction) {
    if (!transaction.isOpen()) {
      endPart();
    }
  }
}
