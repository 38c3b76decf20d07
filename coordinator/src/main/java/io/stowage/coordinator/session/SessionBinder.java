package io.stowage.coordinator.session;

import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.TransactionSnapshot;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds what a session's statements mean under its present settings and transaction. */
record SessionBinder(
    UserIdentity user,
    StatementExecutor executor,
    SessionSettings settings,
    SessionNameResolver names,
    TransactionBlock transaction,
    PgCatalogQueries catalogQueries,
    CancellableWork cancellable) {
  SessionNameResolver.ResolvedStatement resolve(
      SqlStatement statement, Map<String, Long> pastPoints) {
    return names.resolve(
        statement,
        settings.forJob(user),
        settings.searchPath(),
        transaction.workspace(),
        pastPoints);
  }

  /**
   * A repeat must encode its values and decode its rows as the first sending did, though the tables
   * that their types came from may be gone or changed.
   */
  Optional<StatementDescription> descriptionOfEarlierSending(
      SqlStatement statement, boolean infersTypes) {
    boolean isQuery = statement instanceof SqlStatement.Select;
    if (!(statement instanceof SqlStatement.Planned
        && ClientSession.isWork(statement)
        && (infersTypes || isQuery))) {
      return Optional.empty();
    }
    return transaction
        .earlierSending(statement)
        .flatMap(holder -> RepeatedReply.describe(statement, infersTypes, holder));
  }

  StatementDescription bind(SqlStatement statement, List<Optional<DataType>> declared) {
    if (statement instanceof SqlStatement.CallNight) {
      return NightStatement.DESCRIPTION;
    }
    if (statement instanceof SqlStatement.ShowSetting show) {
      return StatementDescription.ofResult(SessionSettings.fields(show));
    }
    Optional<LazilyParsedQuery> ofCatalogs = PgCatalogQueries.queryOf(statement);
    if (ofCatalogs.isPresent()) {
      return cancellable.call(
          cancellation ->
              catalogQueries.describe(
                  transaction.settingsInScope(), ofCatalogs.get(), declared, cancellation));
    }
    var points = PastPointEvaluation.of(statement);
    var pastPoints =
        new HashMap<>(
            points.valuesToDescribe(query -> valueOf(query, List.of(), Optional.empty())));
    transaction.snapshotIfFixed().ifPresent(at -> pastPoints.put(TransactionSnapshot.POINT, at));
    var resolved = resolve(statement, pastPoints);
    return cancellable.call(
        cancellation ->
            points.withParameterTypes(
                executor.describe(resolved.settings(), resolved.statement(), declared),
                query ->
                    catalogQueries.describe(
                        transaction.settingsInScope(), query, declared, cancellation)));
  }

  Value valueOf(
      LazilyParsedQuery query, List<ParameterValue> parameters, Optional<StepMoment> moment) {
    return cancellable.call(
        cancellation ->
            catalogQueries.valueOf(
                transaction.settingsInScope().at(moment), query, parameters, cancellation));
  }

  /** A statement must fail before its first part has run, since no savepoint could undo that. */
  void requireTargetOf(SqlStatement part) {
    try {
      var resolved = resolve(part, Map.of());
      executor.requireTarget(resolved.settings(), resolved.statement());
    } catch (StowageException e) {
      if (!transaction.replaysDespite(part, e)) {
        throw e;
      }
    }
  }

  /**
   * A query that names only system tables always shows the present, so under a key its bound plan
   * may read nothing else. A function's body can.
   */
  void requireNoHiddenWork(StatementRequest query) {
    if (PgCatalogQueries.queryOf(query.statement()).isEmpty()
        && cancellable.call(_ -> executor.readsBeyondSystemTables(query))) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "under a job key, a query of system tables cannot read other tables or files only through a function, since a repeat would not get its first rows; name one of those in the query, or send it before SET job_key");
    }
  }
}
