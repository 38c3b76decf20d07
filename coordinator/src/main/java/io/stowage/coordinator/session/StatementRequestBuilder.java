package io.stowage.coordinator.session;

import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.request.KeyContext;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.TransactionSnapshot;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns a session's statement into a request that needs nothing more of the session: its names are
 * resolved, and it has its job key and all that the key stands for.
 */
record StatementRequestBuilder(
    SessionBinder binder,
    SessionSettings settings,
    SessionNameResolver names,
    TransactionBlock transaction,
    KeyOutcomes outcomes,
    StepMoments moments) {
  /** Takes the key that is set, if the statement is work. */
  StatementRequest build(
      SqlStatement statement,
      List<ParameterValue> parameters,
      ParameterOrigin origin,
      Duration parsed) {
    Optional<StepMoment> moment = moments.next(statement);
    var points = PastPointEvaluation.of(statement);
    Map<String, Long> pastPoints =
        new HashMap<>(points.values(query -> binder.valueOf(query, parameters, moment)));
    // Until a step has written, its own time stands for its turn in the night, which a mend
    // changes.
    SqlStatement meant =
        moment
            .filter(it -> it.write() <= 1 && statement instanceof SqlStatement.Planned)
            .map(it -> points.withoutTimesFrom(it.micros(), statement, pastPoints))
            .orElse(statement);
    transaction.snapshot().ifPresent(serial -> pastPoints.put(TransactionSnapshot.POINT, serial));
    var resolved = resolveUnlessSkipped(meant, pastPoints);
    if (settings.isReadOnly()) {
      ReadOnlyRule.requireAllowed(resolved.statement());
    }
    if (settings.isRepeatableRead()
        && !(statement.changes().isEmpty() && ReadOnlyRule.allows(resolved.statement()))) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a REPEATABLE READ transaction can only read; write under READ COMMITTED");
    }
    boolean isTemporary =
        !transaction.isOpen() && settings.hasKey() && writesTemporaryTable(resolved.statement());
    if (isTemporary && outcomes.isBatchDeclared()) {
      // As a transaction it can be repeated in another session, whose later parts need the table.
      transaction.beginImplicitly();
    }
    Optional<KeyContext> context =
        transaction.hasKey() || transaction.isOpen()
            ? Optional.of(
                new KeyContext(
                    contextOf(resolved, isTemporary),
                    origin.arguments(),
                    origin.describedTypes(),
                    KeptReplies.NONE))
            : Optional.empty();
    return new StatementRequest(
        resolved
            .settings()
            .at(moment)
            .withKey(ClientSession.isWork(statement) ? settings.takeKey() : Optional.empty()),
        resolved.statement(),
        ParameterValue.describedAs(origin.describedTypes(), parameters),
        parsed,
        settings.transactionStart(),
        transaction.isOpen() && !transaction.isImplicit()
            ? moment
                .filter(_ -> moments.isRepeat())
                .map(StepMoment::clock)
                .or(() -> Optional.of(Instant.now()))
            : Optional.empty(),
        context,
        Optional.empty());
  }

  /** So does a keyed write whose earlier sending did, though that table has gone since. */
  private boolean writesTemporaryTable(SqlStatement statement) {
    long own = names.scope(0).temporary();
    return statement.changes().stream().anyMatch(ObjectNames::isTemporary)
        || (own != 0
            && !statement.changes().isEmpty()
            && transaction
                .earlierSending(statement)
                .filter(first -> outcomes.hasTemporaryTablesOf(first.job(), own))
                .filter(
                    first ->
                        !first.replies().temporaryWrites().isEmpty()
                            || first.job().target().filter(ObjectNames::isTemporary).isPresent())
                .isPresent());
  }

  /** A write to a temporary table is tied to its session, but in a transaction a replay runs it. */
  private String contextOf(SessionNameResolver.ResolvedStatement resolved, boolean isTemporary) {
    List<Object> parts = new ArrayList<>();

    if (!settings.searchPath().equals(SessionNameResolver.ONLY_PUBLIC)) {
      parts.add(settings.searchPath());
    }
    settings.role().ifPresent(role -> parts.add("role " + role));
    if (!transaction.isOpen() && isTemporary) {
      parts.add(resolved.settings().scope().temporary());
    }
    return KeyContext.digestOf(settings.timeZone(), parts);
  }

  /**
   * A repeat skips its writes, whose schemas the first sending may have dropped. One with a
   * disputed name may be a write to a temporary table, and so cannot be skipped in silence.
   */
  private SessionNameResolver.ResolvedStatement resolveUnlessSkipped(
      SqlStatement statement, Map<String, Long> pastPoints) {
    try {
      return binder.resolve(statement, pastPoints);
    } catch (StowageException e) {
      if (e.state().leavesOutcomeUnknown()
          || e.state() == SqlState.INSUFFICIENT_PRIVILEGE
          || statement.changes().isEmpty()
          || !transaction.replaysDespite(statement, e)) {
        throw e;
      }
      return new SessionNameResolver.ResolvedStatement(statement, transaction.settingsInScope());
    }
  }
}
