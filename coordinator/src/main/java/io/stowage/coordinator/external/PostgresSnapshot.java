package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.storage.external.PostgresConnections;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The one state of a PostgreSQL database that an attempt reads. It is taken when the first task
 * needs it, and lasts until the attempt ends. Its transaction locks the tables first, as pg_dump
 * does, since an older snapshot finds a table empty that has been truncated or rewritten.
 */
final class PostgresSnapshot {
  private final Location database;
  private final Set<PostgresRelation> relations = new LinkedHashSet<>();
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Connection holder;
  private @Nullable String name;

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
      relations.add(relation);
      return relation;
    } catch (SQLException e) {
      throw PostgresConnections.errorOf(database, e);
    }
  }

  /** It stays the same after {@link #release}, so a late task fails, and reads no other state. */
  String name() {
    lock.lock();
    try {
      if (name == null) {
        name = export();
      }
      return name;
    } catch (SQLException e) {
      throw PostgresConnections.errorOf(database, e);
    } finally {
      if (name == null) {
        release();
      }
      lock.unlock();
    }
  }

  private String export() throws SQLException {
    Connection connection = PostgresConnections.open(database);
    holder = connection;
    try (Statement statement = connection.createStatement()) {
      for (PostgresRelation relation : relations) {
        if (relation.isLockable()) {
          statement.execute("LOCK TABLE %s IN ACCESS SHARE MODE".formatted(relation.name()));
        }
      }
      for (PostgresRelation relation : relations) {
        statement.execute("SELECT FROM %s LIMIT 0".formatted(relation.name()));
        if (!PostgresRelation.describe(connection, relation.name())
            .fields()
            .equals(relation.fields())) {
          throw new StowageException(
              SqlState.SERIALIZATION_FAILURE,
              "the columns of %s in %s have changed since the job was planned; send it again"
                  .formatted(relation.name(), database));
        }
      }
      try (ResultSet exported = statement.executeQuery("SELECT pg_catalog.pg_export_snapshot()")) {
        exported.next();
        return exported.getString(1);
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
