package io.stowage.coordinator.request;

import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.model.access.Privilege;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A statement to run, with the values of its parameters.
 *
 * @param parsing how long its text took to parse, which counts as planning
 * @param transactionStart what {@code now()} gives, if that is not the time of the statement
 * @param statementStart what {@code statement_timestamp()} gives, if that is not {@code now()}
 * @param context empty if no key can come to name the statement
 * @param transaction for a COMMIT, the fingerprint of all that it publishes
 * @param gathered this execution and those that follow it, if one job may run them
 */
public record StatementRequest(
    JobSettings jobSettings,
    SqlStatement statement,
    List<ParameterValue> parameters,
    Duration parsing,
    Optional<Instant> transactionStart,
    Optional<Instant> statementStart,
    Optional<KeyContext> context,
    Optional<SubmissionFingerprint> transaction,
    Optional<GatheredWrite> gathered) {
  public static final String SYSTEM_SCHEMA = "system.";

  public StatementRequest {
    parameters = List.copyOf(parameters);
  }

  /** A request for one execution. */
  public StatementRequest(
      JobSettings jobSettings,
      SqlStatement statement,
      List<ParameterValue> parameters,
      Duration parsing,
      Optional<Instant> transactionStart,
      Optional<Instant> statementStart,
      Optional<KeyContext> context,
      Optional<SubmissionFingerprint> transaction) {
    this(
        jobSettings,
        statement,
        parameters,
        parsing,
        transactionStart,
        statementStart,
        context,
        transaction,
        Optional.empty());
  }

  /** A request that no session has sent. */
  public StatementRequest(
      JobSettings jobSettings,
      SqlStatement statement,
      List<ParameterValue> parameters,
      Duration parsing) {
    this(
        jobSettings,
        statement,
        parameters,
        parsing,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  /** The COMMIT of a transaction, which needs a fingerprint if it has a key. */
  public static StatementRequest commit(
      JobSettings settings, Optional<SubmissionFingerprint> transaction) {
    return new StatementRequest(
        settings,
        SessionWorkspaces.COMMIT,
        List.of(),
        Duration.ZERO,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        transaction);
  }

  /** The parameters of each execution that it offers. */
  public List<List<ParameterValue>> executions() {
    return gathered.map(GatheredWrite::executions).orElse(List.of(parameters));
  }

  /** Only there can a statement begin later than its transaction. */
  public boolean isBetweenBeginAndCommit() {
    return statementStart.isPresent();
  }

  public Instant now() {
    return transactionStart.orElseGet(Instant::now);
  }

  /** The form of the input that the client sends after the statement, if it sends any. */
  public Optional<CopyOptions> input() {
    if (statement instanceof SqlStatement.CopyIn copy) {
      return Optional.of(copy.options());
    }
    return statement instanceof SqlStatement.CreateTableFrom create
        ? Optional.of(create.options())
        : Optional.empty();
  }

  /**
   * The same request without its job key. A request that never arrived whole must leave its key
   * free for another try.
   */
  public StatementRequest withoutKey() {
    return with(jobSettings.withKey(Optional.empty()));
  }

  public StatementRequest with(JobSettings other) {
    return with(other, statement);
  }

  /** The same request, with other meanings for its names. */
  public StatementRequest with(JobSettings other, SqlStatement resolved) {
    return new StatementRequest(
        other,
        resolved,
        parameters,
        parsing,
        transactionStart,
        statementStart,
        context,
        transaction,
        gathered);
  }

  /** The same statement with other values, and with these executions or by itself. */
  public StatementRequest executing(List<ParameterValue> values, Optional<GatheredWrite> others) {
    return new StatementRequest(
        jobSettings,
        statement,
        values,
        parsing,
        transactionStart,
        statementStart,
        context,
        transaction,
        others);
  }

  /** The same request, in a transaction that began at another time. */
  public StatementRequest startedAt(Instant now) {
    return new StatementRequest(
        jobSettings,
        statement,
        parameters,
        parsing,
        Optional.of(now),
        statementStart,
        context,
        transaction,
        gathered);
  }

  /** The same request, whose key is also to keep these replies to earlier statements. */
  public StatementRequest after(KeptReplies replies) {
    return new StatementRequest(
        jobSettings,
        statement,
        parameters,
        parsing,
        transactionStart,
        statementStart,
        context.map(own -> own.after(replies)),
        transaction,
        gathered);
  }

  /** A query of system tables is not a job, so that it is answered however busy the cluster is. */
  public static boolean isJob(SqlStatement statement) {
    return statement.writes().isPresent()
        || statement.writesOutside()
        || statement.reads().stream().noneMatch(StatementRequest::isSystemTable);
  }

  /** The audit does not count, since it takes a grant. */
  public static boolean readsOnlySystemTables(SqlStatement statement) {
    return statement.reads().stream()
            .allMatch(name -> isSystemTable(name) || name.endsWith(ObjectNames.FUNCTION_MARK))
        && !statement.reads().contains(Privilege.AUDIT)
        && TokenCursor.of(statement.text()).takeUntil(_ -> false).stream()
            .noneMatch(
                token -> token.isName() && ExternalTableName.FUNCTIONS.contains(token.value()));
  }

  private static boolean isSystemTable(String name) {
    return name.startsWith(SYSTEM_SCHEMA) || PgCatalogDatabase.hasRelation(name);
  }
}
