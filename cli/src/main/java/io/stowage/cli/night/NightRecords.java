package io.stowage.cli.night;

import com.google.common.collect.Lists;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.night.NightHistory.EarlierJob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads what the cluster's system tables know of a night. For one thread, before any job runs. */
final class NightRecords {
  private static final int NAMES_AT_ONCE = 500;

  /** A version of a table, with the job that gave it its rows. A new layout does not count. */
  record TableVersionRow(String table, long version, Instant published, long job) {}

  /** A job that was done, in any night or none. */
  record PastDuration(String key, String target, long millis) {}

  private interface RowMapper<T> {
    T of(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  NightRecords(Connection connection) {
    this.connection = connection;
  }

  /** The jobs under a night's keys, and under those that its files give. */
  List<EarlierJob> jobsOf(String night, List<ScriptJob> jobs) throws SQLException {
    String select =
        """
        SELECT id, job_key, state, coalesce(error_code, ''), submitted_at, inputs, submitted_at < (now() AT TIME ZONE 'UTC') - INTERVAL '12 hours'
        FROM system.jobs WHERE user_name = current_user AND job_key\s""";
    RowMapper<EarlierJob> mapper =
        row ->
            new EarlierJob(
                row.getLong(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getObject(5, LocalDateTime.class).toInstant(ZoneOffset.UTC),
                row.getString(6),
                row.getBoolean(7));
    List<EarlierJob> found =
        query(
            select + "LIKE " + SqlQuoting.literal(night.replaceAll("[%_\\\\]", "\\\\$0") + "/%"),
            mapper);
    found.addAll(
        queryIn(
            select,
            jobs.stream().flatMap(job -> job.key().stream()).map(SqlQuoting::literal).toList(),
            "",
            mapper));
    found.sort(Comparator.comparingLong(EarlierJob::id));
    return found;
  }

  List<TableVersionRow> versionsOf(Set<String> tables) throws SQLException {
    return queryIn(
        "SELECT name, version, rows_changed_at, rows_changed_by FROM system.table_history WHERE rows_changed_by IS NOT NULL AND name",
        tables.stream().map(SqlQuoting::literal).toList(),
        "",
        row ->
            new TableVersionRow(
                row.getString(1),
                row.getLong(2),
                row.getObject(3, OffsetDateTime.class).toInstant(),
                row.getLong(4)));
  }

  /** Those of some jobs that a night has sent, as far as the user may see them. */
  Set<Long> sentByNights(Set<Long> jobs) throws SQLException {
    return queryIn(
            "SELECT id, job_key FROM system.jobs WHERE job_key IS NOT NULL AND id",
            jobs.stream().map(String::valueOf).toList(),
            "",
            row -> Map.entry(row.getLong(1), row.getString(2)))
        .stream()
        .filter(job -> NightHistory.isKeyOfNight(job.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The latest jobs that wrote some tables, of each table the newest first. */
  List<PastDuration> durationsOf(Set<String> targets) throws SQLException {
    return queryIn(
        "SELECT coalesce(job_key, ''), target, planning_ms + running_ms FROM system.jobs WHERE state = 'done' AND user_name = current_user AND target",
        targets.stream().map(SqlQuoting::literal).toList(),
        " ORDER BY id DESC LIMIT " + 8 * NAMES_AT_ONCE,
        row -> new PastDuration(row.getString(1), row.getString(2), row.getLong(3)));
  }

  long rowsWrittenUnder(String key) throws SQLException {
    return query(
            "SELECT output_rows FROM system.jobs WHERE user_name = current_user AND job_key = %s ORDER BY id DESC LIMIT 1"
                .formatted(SqlQuoting.literal(key)),
            row -> row.getLong(1))
        .stream()
        .findAny()
        .orElse(0L);
  }

  private <T> List<T> queryIn(String select, List<String> values, String rest, RowMapper<T> mapper)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    for (List<String> some : Lists.partition(values, NAMES_AT_ONCE)) {
      rows.addAll(query("%s IN (%s)%s".formatted(select, String.join(", ", some), rest), mapper));
    }
    return rows;
  }

  private <T> List<T> query(String sql, RowMapper<T> mapper) throws SQLException {
    List<T> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        rows.add(mapper.of(result));
      }
    }
    return rows;
  }
}
