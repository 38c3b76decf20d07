package io.stowage.coordinator.request;

import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.type.DataType;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Executes the statements of sessions, except those that concern only the session itself, such as
 * SET.
 */
public interface StatementExecutor {
  StatementDescription describe(
      JobSettings jobSettings, SqlStatement statement, List<Optional<DataType>> declared);

  /** Throws unless the statement's target is a table that its user may change in this way. */
  void requireTarget(JobSettings jobSettings, SqlStatement statement);

  /** Whether the bound plan of a query that names only system tables reads anything else. */
  default boolean readsBeyondSystemTables(StatementRequest query) {
    return false;
  }

  /**
   * The files that a COPY's URL has now. Throws unless its user may read them, and fill its table.
   */
  default List<StoredObject> listFiles(JobSettings jobSettings, SqlStatement.CopyFromFiles copy) {
    throw new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "no files can be listed here");
  }

  /** A binder of the statement's tables as they are now, unless its user may not see them all. */
  default Optional<StatementBinder> binderFor(StatementRequest request) {
    return Optional.empty();
  }

  /** Does some binding, within the time that a job has for that. */
  default <T> T inPlanningTime(Supplier<T> work) {
    return work.get();
  }

  StatementReply execute(StatementRequest request, StatementCancellation cancellation);

  /** Does the work of a query of pg_catalog or information_schema, which is not a job. */
  <T> T withListing(
      JobSettings jobSettings,
      StatementCancellation cancellation,
      Function<DatabaseListing, T> work);

  /** The search path that the user's sessions start with. */
  default String searchPathOf(UserIdentity user) {
    return ObjectNames.PUBLIC_SCHEMA;
  }

  /**
   * The latest job that has taken a role from the user or from an owner of the query's views, or 0.
   * Throws if the user has been dropped, or may not act as that role.
   */
  long lastRevocationOf(UserIdentity user, OptionalLong query);

  /** The serial number that the history of tables has reached. */
  default long historySerial() {
    return 0;
  }

  SessionWorkspaces workspaces();

  /** Reads or changes the record of the user's nights. */
  default NightReply callNight(JobSettings jobSettings, NightCall call) {
    throw new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "no nights are recorded here");
  }

  /** Whether a job that came just now would probably wait long, or be refused. */
  boolean isCrowded();

  /**
   * Records as a failed job a text that never got as far as being executed. Under a key, that is
   * the key's outcome from now on, unless the key has a job already. Throws if it cannot tell
   * which.
   *
   * @return the job that had the key already
   */
  Optional<KeyHolder> recordFailure(JobSettings jobSettings, String text, StowageException failure);

  /** The job that has a user's key, whether or not it has ended. */
  Optional<KeyHolder> holderOfKey(UserIdentity user, String key);
}
