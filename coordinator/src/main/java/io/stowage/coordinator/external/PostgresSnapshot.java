package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.Location;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.storage.external.PostgresConnections;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The one state of a PostgreSQL database that an attempt reads. It is taken when the first task
 * needs it, and lasts until the attempt ends. Its transaction locks the tables first, since an
 * older snapshot finds a table empty that has been truncated or rewritten. It does so by reading
 * them, which unlike LOCK reaches materialized views. It is READ COMMITTED, so that takes no
 * snapshot yet.
 */
final class PostgresSnapshot {
  /**
   * The driver has overridden the order of day and month that the user or the database is given. A
   * view or a policy depends on those functions and operators that are not built in.
   */
  private static final String EXPORT =
      """
      WITH locks AS (SELECT * FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid())
      SELECT pg_catalog.pg_export_snapshot(), pg_catalog.pg_backend_pid(), (SELECT min(virtualtransaction) FROM locks),
        pg_catalog.txid_current_snapshot()::text, pg_catalog.current_setting('TimeZone'),
        coalesce((
          SELECT CASE WHEN setting ~* 'ymd' THEN 'ISO, YMD' WHEN setting ~* 'mdy|noneuro|us' THEN 'ISO, MDY'
                      WHEN setting ~* 'dmy|euro|german' THEN 'ISO, DMY' END
          FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS setting
          WHERE setting ILIKE 'DateStyle=%'
            AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
            AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
          ORDER BY setrole DESC, setdatabase DESC LIMIT 1), pg_catalog.current_setting('DateStyle')),
        EXISTS (
          SELECT FROM pg_catalog.pg_depend
          WHERE refclassid IN ('pg_catalog.pg_proc'::pg_catalog.regclass, 'pg_catalog.pg_operator'::pg_catalog.regclass)
            AND (classid, objid) IN (
              SELECT r.tableoid, r.oid FROM pg_catalog.pg_rewrite r JOIN locks ON relation = ev_class
              UNION ALL SELECT p.tableoid, p.oid FROM pg_catalog.pg_policy p JOIN locks ON relation = polrelid))""";

  private record Exported(
      String name, PostgresMomentCheck check, String settings, boolean callsFunctions) {}

  private final Location database;

  /** Each as it was planned, and as the holder has found it. Another may have taken its name. */
  private final Map<PostgresRelation, PostgresRelation> relations = new LinkedHashMap<>();

  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Connection holder;
  private @Nullable Exported exported;

  PostgresSnapshot(Location database) {
    this.database = database;
  }

  Location database() {
    return database;
  }

  /** Describes a table that the attempt is going to read. */
  PostgresRelation add(String table) {
    try (Connection connection = PostgresConnections.open(database)) {
      PostgresRelation relation = PostgresRelation.describe(connection, table);
      relations.put(relation, relation);
      return relation;
    } catch (SQLException e) {
      throw PostgresConnections.errorOf(database, e);
    }
  }

  /** It stays the same after {@link #release}, so a late task fails, and reads no other state. */
  ExternalFileFormat.PostgresRows rowsOf(PostgresRelation relation) {
    lock.lock();
    try {
      if (exported == null) {
        exported = export();
      }
      return new ExternalFileFormat.PostgresRows(
          exported.name(),
          exported.settings(),
          exported.check().conditionFor(Objects.requireNonNull(relations.get(relation))),
          exported.callsFunctions() && !relation.isPlain(),
          relation.instants());
    } catch (SQLException e) {
      throw PostgresConnections.errorAfterPlanning(database, e);
    } finally {
      if (exported == null) {
        release();
      }
      lock.unlock();
    }
  }

  private Exported export() throws SQLException {
    Connection connection = PostgresConnections.open(database);
    holder = connection;
    try (Statement statement = connection.createStatement()) {
      for (PostgresRelation relation : List.copyOf(relations.keySet())) {
        statement.execute("SELECT FROM %s LIMIT 0".formatted(relation.name()));
        PostgresRelation found = PostgresRelation.describe(connection, relation.name());
        relations.put(relation, found);
        if (!found.isReadLike(relation)) {
          throw new StowageException(
              SqlState.SERIALIZATION_FAILURE,
              "%s in %s has been altered since the job was planned; send it again"
                  .formatted(relation.name(), database));
        }
      }
      try (ResultSet row = statement.executeQuery(EXPORT)) {
        row.next();
        return new Exported(
            row.getString(1),
            new PostgresMomentCheck(row.getInt(2), row.getString(3), row.getString(4)),
            "SET LOCAL TimeZone = %s; SET LOCAL DateStyle = %s"
                .formatted(
                    SqlIdentifiers.literal(row.getString(5)),
                    SqlIdentifiers.literal(row.getString(6))),
            row.getBoolean(7));
      }
    }
  }

  void release() {
    lock.lock();
    try {
      if (holder != null) {
        PostgresConnections.close(holder);
        holder = null;
      }
    } finally {
      lock.unlock();
    }
  }
}
