package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.MissedWritePlaceholder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Runs the jobs of one transaction. Its first write opens a workspace in the catalog, where all its
 * writes stay private until COMMIT publishes them together.
 *
 * <p>A job key that is set before or anywhere within the transaction names its COMMIT, and never a
 * private write, which could be confirmed and then lost. If the key turns out to have been
 * committed, the transaction is a repeat: its writes are only acknowledged, and COMMIT compares
 * them with those of the first sending. Writes to temporary tables still run, since those of the
 * first sending went with its connection.
 *
 * <p>A statement that cannot be private, such as CREATE USER or COPY to a URL, is published when it
 * returns. It gets a key too, so that it does not run again when the transaction is sent again:
 *
 * <pre>
 * BEGIN; SET job_key = 'k'; COPY t TO url; DELETE FROM t; COMMIT    COPY is "k", and COMMIT "k (part 2)"
 * BEGIN; SET job_key = 'k'; INSERT ...; COPY t TO url; COMMIT       COMMIT is "k", and COPY "k (part 2)"
 * </pre>
 */
final class TransactionWrites {
  private static final int MOST_EARLY_STATEMENTS = 256;

  private final KeyOutcomes outcomes;
  private final WorkspaceSlot workspace;
  private final Function<StatementRequest, StatementReply> job;
  private final TransactionChanges changes = new TransactionChanges();
  private final TransactionFingerprint fingerprint = new TransactionFingerprint();

  /** The key as the client set it, and how many have been made of it. */
  private String givenKey = "";

  private int parts;

  /** The key of the COMMIT. */
  private Optional<String> key = Optional.empty();

  private boolean isKeyLookedUp;

  /** The job that has committed the key before, if this is a repeat. */
  private Optional<JobRecord> first = Optional.empty();

  /** What the client of a repeat was told of an error that did not fail it. */
  private Optional<StowageException> forgiven = Optional.empty();

  /** Whether the key came before the first write, so that a repeat can be known from its start. */
  private boolean isKeyedFromStart;

  /** Whether the client of a repeat has gone on to another key without ending it. */
  private boolean isAbandoned;

  private boolean hasOtherWrites;

  /** Whether the catalog discards those as soon as another sending is committed. */
  private boolean isKeyWatched;

  /** The digests of the first statements, which a client may have prepared before it ran any. */
  private final Set<String> earlyStatements = new HashSet<>();

  private String firstWrite = "";
  private Optional<String> onlyWrite = Optional.empty();

  /** The temporary objects that a rollback would affect, and whether each is new. */
  private final Map<String, Boolean> changedTemporaries = new HashMap<>();

  TransactionWrites(
      KeyOutcomes outcomes,
      WorkspaceSlot workspace,
      Function<StatementRequest, StatementReply> job) {
    this.outcomes = outcomes;
    this.workspace = workspace;
    this.job = job;
  }

  TransactionChanges changes() {
    return changes;
  }

  Optional<String> key() {
    return key;
  }

  /** The key whose outcome an error must agree with. */
  Optional<String> keyToSettle() {
    return key.filter(_ -> !isAbandoned);
  }

  /** What an error is recorded under. A transaction with one write counts as that write. */
  String textOfFailure() {
    return onlyWrite
        .filter(text -> earlyStatements.contains(JobSubmissionCodec.digestOf(text)))
        .orElse(SessionWorkspaces.COMMIT.text());
  }

  boolean isNamed(String other) {
    return other.equals(givenKey);
  }

  /** Whether COMMIT has anything to publish or to compare. */
  boolean hasWrites() {
    return !fingerprint.isEmpty();
  }

  /** Until its first write, a transaction can be given another key. */
  void adopt(String other) {
    if (isNamed(other)) {
      return;
    }
    if (key.isPresent() && (hasWrites() || forgiven.isPresent())) {
      var refusal =
          new StowageException(
              SqlState.ACTIVE_SQL_TRANSACTION,
              "this transaction is published as one job, and has the key \"%s\" already; COMMIT before setting another"
                  .formatted(givenKey));
      // A repeat has its outcome already, so this can only be that of the other key's job.
      isAbandoned = isRepeat();
      throw isAbandoned ? outcomes.unlessTaken(other, refusal) : refusal;
    }
    givenKey = other;
    parts = 1;
    useKey(Optional.of(other));
  }

  StatementReply run(StatementRequest request) {
    SqlStatement statement = request.statement();
    Optional<String> own = request.jobSettings().key();
    boolean isPublishedAtOnce =
        statement.changes().isEmpty() && TransactionChanges.describeChange(statement).isPresent();
    if (isPublishedAtOnce
        && own.isPresent()
        && key.isPresent()
        && hasWrites()
        && !isNamed(own.get())) {
      return publish(request, own);
    }
    own.ifPresent(this::adopt);
    if (earlyStatements.size() < MOST_EARLY_STATEMENTS) {
      earlyStatements.add(JobSubmissionCodec.digestOf(statement.text()));
    }
    watchKeyIf(!changedTemporaries.isEmpty());
    if (isPublishedAtOnce) {
      return publishAsPart(request);
    }
    if (!statement.changes().isEmpty()) {
      return write(request);
    }
    return read(request);
  }

  /**
   * An error does not fail a repeat, whose tables the first sending may have dropped, so that the
   * client can still go on to the outcome.
   */
  boolean forgives(StowageException error, StowageException told) {
    // After an unknown outcome the catalog may be out of reach, and is not asked.
    boolean forgives =
        !isAbandoned
            && told.state().leavesOutcomeUnknown()
            && (error.state().leavesOutcomeUnknown() ? first.isPresent() : isRepeat());
    if (forgives) {
      forgiven = Optional.of(told);
    }
    return forgives;
  }

  /** False too if the catalog cannot be asked. */
  boolean isRepeat() {
    try {
      return first.isPresent() || becomesRepeat();
    } catch (StowageException _) {
      return false;
    }
  }

  /** For a COMMIT without writes. Those of a repeat may have been skipped after an error. */
  void requireNoError() {
    if (forgiven.isPresent()) {
      throw forgiven.get();
    }
  }

  /**
   * Publishes the private writes. {@code settings} are those of the session, in its whole scope.
   */
  void commit(JobSettings settings) {
    try {
      publishWorkspace(settings);
    } catch (StowageException e) {
      throw key.filter(_ -> SubmissionFingerprint.isMismatch(e))
          .flatMap(
              own ->
                  outcomes
                      .earlyFailure(own, earlyStatements)
                      .or(
                          () ->
                              outcomes
                                  .withWarningOfParts(own, firstWrite, e)
                                  .filter(_ -> onlyWrite.isEmpty())))
          .orElse(e);
    }
  }

  private void publishWorkspace(JobSettings settings) {
    watchKeyIf(!changedTemporaries.isEmpty());
    if (first.isEmpty()) {
      if (workspace.number() != 0) {
        workspace.closeBy(
            () -> {
              fingerprint.commit(settings.withKey(key), this::runCommit);
              boolean hasTemporaryWrites = isKeyWatched || !changedTemporaries.isEmpty();
              first = hasTemporaryWrites ? commitOfAnother(settings.scope()) : Optional.empty();
              // Unless the key is watched, that COMMIT has discarded the temporary writes too.
              hasOtherWrites = true;
              return first.isEmpty() || commitTemporaryWrites(settings);
            });
      }
      return;
    }
    try {
      // Without its workspace a repeat can publish nothing, even if the key expires just now.
      fingerprint.commit(inWorkspace(settings, 0).withKey(key), this::runCommit);
    } catch (StowageException e) {
      // The rest of a message is skipped after an error, so a true repeat may lack some writes.
      throw forgiven.filter(_ -> SubmissionFingerprint.isMismatch(e)).orElse(e);
    }
    workspace.closeBy(() -> commitTemporaryWrites(settings));
  }

  /** For a repeat. Returns whether it had any to keep. */
  private boolean commitTemporaryWrites(JobSettings settings) {
    requireNotOvertaken();
    if (changedTemporaries.isEmpty()
        || hasMixedWrites()
        || hasSameTemporaryTables(first.orElseThrow(), settings)) {
      return false;
    }
    try {
      runCommit(new StatementRequest(settings, SessionWorkspaces.COMMIT, List.of(), Duration.ZERO));
      return true;
    } catch (StowageException e) {
      throw outcomes.settle(key.orElseThrow(), Optional.empty(), e);
    }
  }

  private Optional<JobRecord> commitOfAnother(SessionScope own) {
    try {
      return key.flatMap(outcomes::committed)
          .filter(holder -> !holder.submission().scope().equals(Optional.of(own)));
    } catch (StowageException e) {
      throw new StowageException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the transaction has been committed, but perhaps by another sending; send it again under the same key",
          e);
    }
  }

  /** A sending that is known for a repeat from its start writes nothing but temporary tables. */
  private void watchKeyIf(boolean writesTemporaries) {
    if (writesTemporaries && !isKeyWatched && (first.isEmpty() || hasOtherWrites)) {
      isKeyWatched = key.filter(own -> outcomes.watch(own, workspace.number())).isPresent();
    }
  }

  /**
   * Whether the workspace of a repeat has writes that must be kept and writes that must not, or has
   * been closed with both. That happens only before cluster version 5.
   */
  private boolean hasMixedWrites() {
    return !changedTemporaries.isEmpty() && !isKeyWatched && hasOtherWrites;
  }

  private void requireNotOvertaken() {
    if (first.isPresent() && hasMixedWrites() && isKeyedFromStart) {
      throw overtaken();
    }
  }

  private static StowageException overtaken() {
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "another sending of this transaction has been committed meanwhile, and this one's writes to temporary tables were rolled back; send it again under the same key");
  }

  private void runCommit(StatementRequest commit) {
    var _ = job.apply(commit);
  }

  private StatementReply publishAsPart(StatementRequest request) {
    Optional<String> whole = key;
    Optional<String> next = key.map(_ -> "%s (part %d)".formatted(givenKey, ++parts));
    if (hasWrites()) {
      return publish(request, next);
    }
    // If it fails, its own error is the outcome of the key.
    useKey(Optional.empty());
    StatementReply reply = publish(request, whole);
    useKey(next);
    return reply;
  }

  private StatementReply publish(StatementRequest request, Optional<String> own) {
    return changes.runPublished(
        request.statement(), () -> job.apply(request.with(request.jobSettings().withKey(own))));
  }

  /** An earlier sending that is committed meanwhile would show its rows beside this one's. */
  private StatementReply read(StatementRequest request) {
    dropNeedlessWorkspace();
    requireNotOvertaken();
    boolean seesOwnWrites = hasOtherWrites;
    try {
      StatementReply reply = job.apply(enlisted(request));
      if (!seesOwnWrites || !becomesRepeat()) {
        return reply;
      }
      switch (reply) {
        case StatementReply.Rows(ResultRowStream rows) -> rows.close();
        case StatementReply.CopyOut(ResultRowStream rows) -> rows.close();
        case StatementReply.CopyIn _, StatementReply.Done _ -> {}
      }
    } catch (StowageException e) {
      if (e.state().leavesOutcomeUnknown() || !becomesRepeat() || !seesOwnWrites) {
        throw e;
      }
    }
    requireNotOvertaken();
    return job.apply(enlisted(request));
  }

  private StatementReply write(StatementRequest request) {
    isKeyedFromStart |= key.isPresent() && !hasWrites();
    onlyWrite = Optional.of(request.statement().text()).filter(_ -> !hasWrites());
    firstWrite = onlyWrite.orElse(firstWrite);
    fingerprint.add(request);
    if (!isKeyLookedUp) {
      var _ = becomesRepeat();
    }
    StatementReply reply = writeOrSkip(request);

    return fingerprint.addingInput(request, reply);
  }

  private StatementReply writeOrSkip(StatementRequest request) {
    boolean isTemporary = request.statement().changes().stream().allMatch(ObjectNames::isTemporary);
    if (first.isPresent()
        && (!isTemporary || hasSameTemporaryTables(first.get(), request.jobSettings()))) {
      return skip(request);
    }
    try {
      return writePrivately(request, isTemporary);
    } catch (StowageException e) {
      // What an earlier sending has committed, perhaps just now, may have made this statement fail.
      if (e.state().leavesOutcomeUnknown() || (first.isEmpty() && !becomesRepeat())) {
        throw e;
      }
      if (isTemporary && e.state() != SqlState.DUPLICATE_TABLE) {
        leavePlaceholder(request);
      }
      if (isTemporary && isInterruption(e)) {
        throw e;
      }
      return skip(request);
    }
  }

  private StatementReply writePrivately(StatementRequest request, boolean isTemporary) {
    workspace.open();
    watchKeyIf(isTemporary);
    hasOtherWrites |= !isTemporary;
    StatementReply reply = changes.runPrivately(() -> job.apply(enlisted(request)));
    noteTemporaryChanges(request.statement());
    return reply;
  }

  /** Leaves one under the temporary name that a statement would have written, had it run. */
  private void leavePlaceholder(StatementRequest missed) {
    Optional<SqlStatement> creation =
        switch (missed.statement()) {
          case SqlStatement.ChangeSchema(String _, SchemaCommand.RenameObject rename) ->
              Optional.of(
                  MissedWritePlaceholder.creation(
                      rename.newName(), rename.kind() == ObjectKind.VIEW));
          case SqlStatement.ChangeSchema _, SqlStatement.DropTable _ -> Optional.empty();
          case SqlStatement other ->
              other
                  .writes()
                  .map(
                      name ->
                          MissedWritePlaceholder.creation(
                              name, other instanceof SqlStatement.CreateView));
        };
    try {
      creation.ifPresent(statement -> writePrivately(inPlaceOf(missed, statement), true));
    } catch (StowageException e) {
      // An object of the other kind has the name, so the statement could not have changed it.
      if (e.state() != SqlState.WRONG_OBJECT_TYPE) {
        throw e;
      }
    }
  }

  private static boolean isDrop(SqlStatement statement) {
    return statement instanceof SqlStatement.DropTable
        || (statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.DropObjects);
  }

  /** Such an error is not the first sending's doing, and must not pass for a filled table. */
  private static boolean isInterruption(StowageException error) {
    return error.state().code().matches("(53|57|58|XX)...");
  }

  /** A DROP still drops those of its temporary objects that the session has. */
  private StatementReply skip(StatementRequest request) {
    if (request.statement() instanceof SqlStatement.ChangeSchema change
        && change.command() instanceof SchemaCommand.DropObjects drop) {
      List<String> own = drop.names().stream().filter(ObjectNames::isTemporary).toList();
      var rest = new SchemaCommand.DropObjects(drop.kind(), own, true, drop.cascade());
      if (!own.isEmpty() && !rest.equals(drop)) {
        return writeOrSkip(inPlaceOf(request, new SqlStatement.ChangeSchema(change.text(), rest)));
      }
    }
    return SkippedWrite.replyTo(request);
  }

  private static StatementRequest inPlaceOf(StatementRequest request, SqlStatement statement) {
    return new StatementRequest(request.jobSettings(), statement, List.of(), Duration.ZERO);
  }

  /** A staging table that has been created and dropped again leaves nothing to keep. */
  private void noteTemporaryChanges(SqlStatement statement) {
    boolean isNew =
        switch (statement) {
          case SqlStatement.CreateTable create -> create.ifExists() == SqlStatement.IfExists.FAIL;
          case SqlStatement.CreateTableAs create -> create.ifExists() == SqlStatement.IfExists.FAIL;
          default -> false;
        };
    for (String name : statement.changes()) {
      if (isDrop(statement) && changedTemporaries.getOrDefault(name, false)) {
        changedTemporaries.remove(name);
      } else if (ObjectNames.isTemporary(name)) {
        changedTemporaries.putIfAbsent(name, isNew);
      }
    }
  }

  private static boolean hasSameTemporaryTables(JobRecord first, JobSettings settings) {
    return first.submission().temporaryTables() == settings.scope().temporary();
  }

  /** Whether the key is only now found to have been committed. */
  private boolean becomesRepeat() {
    if (first.isPresent()) {
      return false;
    }
    first = key.flatMap(outcomes::committed);
    isKeyLookedUp = true;
    dropNeedlessWorkspace();
    return first.isPresent();
  }

  private void dropNeedlessWorkspace() {
    if (first.isPresent() && changedTemporaries.isEmpty()) {
      workspace.close();
      hasOtherWrites = false;
      isKeyWatched = false;
    }
  }

  private void useKey(Optional<String> other) {
    key = other;
    first = Optional.empty();
    forgiven = Optional.empty();
    isKeyLookedUp = false;
  }

  private StatementRequest enlisted(StatementRequest request) {
    return request.with(
        inWorkspace(request.jobSettings(), workspace.number()).withKey(Optional.empty()));
  }

  private static JobSettings inWorkspace(JobSettings settings, long number) {
    return settings.within(
        new SessionScope(settings.scope().temporary(), number), settings.resolution());
  }
}
