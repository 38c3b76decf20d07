package io.stowage.cli.night;

import com.google.common.collect.Lists;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.model.error.SqlState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Reads what the cluster's system tables know of a night. For one thread. */
final class NightRecords {
  private static final int NAMES_AT_ONCE = 500;
  private static final int JOBS_AT_ONCE = 1000;
  private static final String RECEIPT_COLUMNS =
      "SELECT job_id, job_key, night, label, transaction_id, name, kind, sequence_number, state_before, state_after, ";

  /** A row of {@code system.job_receipts}. */
  record ReceiptRow(
      long job,
      String key,
      String night,
      String label,
      long transaction,
      String name,
      String kind,
      long at,
      String before,
      String after,
      String now) {}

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
        SELECT id, job_key, state, coalesce(error_code, ''), coalesce(target, ''), submitted_at < (now() AT TIME ZONE 'UTC') - INTERVAL '12 hours'
        FROM system.jobs WHERE user_name = session_user AND job_key\s""";
    RowMapper<EarlierJob> mapper =
        row ->
            new EarlierJob(
                row.getLong(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                row.getBoolean(6));
    List<EarlierJob> found = query(select + startsWith(night + "/"), mapper);
    found.addAll(
        queryIn(
            select,
            jobs.stream().flatMap(job -> job.key().stream()).map(SqlQuoting::literal).toList(),
            "",
            mapper));
    found.sort(Comparator.comparingLong(EarlierJob::id));
    return found;
  }

  /** A night's receipts, and the writes of other nights to what it has used, by job. */
  List<ReceiptRow> receiptsOf(String night, List<EarlierJob> jobs) throws SQLException {

    // One query may read only so much of a system table.
    List<String> ranges = new ArrayList<>();
    for (int at = 0; at < jobs.size(); at += JOBS_AT_ONCE) {
      long end =
          at + JOBS_AT_ONCE < jobs.size() ? jobs.get(at + JOBS_AT_ONCE).id() : Long.MAX_VALUE;
      ranges.add(
          " FROM system.job_receipts WHERE job_id >= "
              + jobs.get(at).id()
              + " AND job_id < "
              + end
              + " AND night ");
    }
    List<ReceiptRow> rows = new ArrayList<>();
    for (String from : ranges) {
      rows.addAll(
          query(
              RECEIPT_COLUMNS + "state_now" + from + "= " + SqlQuoting.literal(night),
              NightRecords::receiptRow));
    }
    List<String> names =
        rows.stream()
            .map(ReceiptRow::name)
            .filter(name -> !name.isEmpty())
            .distinct()
            .map(SqlQuoting::literal)
            .toList();
    for (String from : ranges) {
      String others = RECEIPT_COLUMNS + "''" + from + "<> " + SqlQuoting.literal(night);
      rows.addAll(
          queryIn(others + " AND kind <> 'read' AND name", names, "", NightRecords::receiptRow));
    }
    rows.sort(
        Comparator.comparingLong(ReceiptRow::job).thenComparing(row -> !row.kind().equals("read")));
    return rows;
  }

  /** The writes of other nights, from some job on, to some objects and outside the cluster. */
  List<ReceiptRow> writesBeside(String night, long firstJob, Set<String> names)
      throws SQLException {
    String select =
        "%s'' FROM system.job_receipts WHERE job_id >= %d AND night <> %s AND kind <> 'read' AND "
            .formatted(RECEIPT_COLUMNS, firstJob, SqlQuoting.literal(night));
    List<ReceiptRow> rows =
        queryIn(
            select + "name",
            names.stream().filter(name -> !isOutside(name)).map(SqlQuoting::literal).toList(),
            "",
            NightRecords::receiptRow);
    rows.addAll(
        query(
            select
                + "(name %s OR name %s)"
                    .formatted(startsWith(JobReceipt.EXPORT), startsWith(JobReceipt.OUTSIDE)),
            NightRecords::receiptRow));
    rows.sort(Comparator.comparingLong(ReceiptRow::job));
    return rows;
  }

  /** The digests of the files that some of the user's nights have run, from some job on. */
  List<String> filesOf(Set<String> nights, long firstJob) throws SQLException {
    return queryIn(
        "SELECT DISTINCT label FROM system.job_receipts WHERE job_id >= %d AND kind = 'job' AND night"
            .formatted(firstJob),
        nights.stream().map(SqlQuoting::literal).toList(),
        "",
        row -> SendingLabel.parse(row.getString(1)).file());
  }

  private static boolean isOutside(String name) {
    return JobReceipt.isExport(name) || name.startsWith(JobReceipt.OUTSIDE);
  }

  /** The first job of any later date of a night's backfill. */
  OptionalLong firstJobAfter(String night, String backfill) throws SQLException {
    // In a key, a slash follows the night's name, and 0 is the next character.
    return query(
            "SELECT id FROM system.jobs WHERE user_name = session_user AND job_key %s AND job_key >= %s ORDER BY id LIMIT 1"
                .formatted(startsWith(backfill), SqlQuoting.literal(night + "0")),
            row -> row.getLong(1))
        .stream()
        .mapToLong(Long::longValue)
        .findAny();
  }

  /** Those of the user's named nights that have left a graph before some job. */
  List<String> nightsBegunBefore(long job) throws SQLException {
    String graph = NightGraphNotes.prefixOf("");
    return query(
        "SELECT job_key FROM system.jobs WHERE user_name = session_user AND id < %d AND job_key LIKE '%%%s________/0'"
            .formatted(job, graph),
        row -> row.getString(1).substring(0, row.getString(1).lastIndexOf(graph)));
  }

  private static String startsWith(String prefix) {
    return "LIKE " + SqlQuoting.literal(prefix.replaceAll("[%_\\\\]", "\\\\$0") + "%");
  }

  private static ReceiptRow receiptRow(ResultSet row) throws SQLException {
    return new ReceiptRow(
        row.getLong(1),
        row.getString(2),
        row.getString(3),
        row.getString(4),
        row.getLong(5),
        row.getString(6),
        row.getString(7),
        row.getLong(8),
        row.getString(9),
        row.getString(10),
        row.getString(11));
  }

  List<JobReceipt.Write> writesUnder(String key) throws SQLException {
    return query(
        "SELECT name, state_before, state_after FROM system.job_receipts WHERE kind NOT IN ('job', 'read') AND job_key = "
            + SqlQuoting.literal(key),
        row -> new JobReceipt.Write(row.getString(1), row.getString(2), row.getString(3)));
  }

  /** What has changed since the done job under a key read its inputs. */
  Optional<String> changeSinceBegun(String key, SendingLabel now) throws SQLException {
    List<ReceiptRow> rows =
        query(
            RECEIPT_COLUMNS
                + "state_now FROM system.job_receipts WHERE job_key = "
                + SqlQuoting.literal(key),
            NightRecords::receiptRow);
    for (NightReceipt receipt : NightReceipt.allIn(rows)) {
      if (!receipt.label().inputs().equals(now.inputs())
          || !receipt.label().context().equals(now.context())) {
        return Optional.of("its files or settings have changed");
      }
      for (ReceiptRow row : rows) {
        if (receipt.reads().containsKey(row.name())
            && !receipt.writes().containsKey(row.name())
            && JobReceipt.describedBy(row.name()).isEmpty()
            && !row.now().equals(row.before())) {
          return Optional.of(row.name() + " has changed");
        }
      }
    }
    return Optional.empty();
  }

  /** Whether the receipt of one of some jobs with keys hides its key. */
  boolean areOfAnotherUser(List<Long> jobs) throws SQLException {
    return !Collections.disjoint(
        Set.copyOf(jobs),
        query(
            "SELECT job_id FROM system.job_receipts WHERE job_key = '' AND job_id >= %d AND job_id <= %d"
                .formatted(Collections.min(jobs), Collections.max(jobs)),
            row -> row.getLong(1)));
  }

  boolean stillHas(KeptColumns kept) throws SQLException {
    return query(
            "SELECT state_now FROM system.job_receipts WHERE job_id = "
                + kept.seen().job()
                + " AND name = "
                + SqlQuoting.literal(JobReceipt.COLUMNS + kept.template()),
            row -> row.getString(1))
        .stream()
        .anyMatch(state -> state.endsWith(kept.seen().columns()));
  }

  /** The latest jobs that wrote some tables, of each table the newest first. */
  List<PastDuration> durationsOf(Set<String> targets) throws SQLException {
    return queryIn(
        "SELECT coalesce(job_key, ''), target, planning_ms + running_ms FROM system.jobs WHERE state = 'done' AND user_name = session_user AND target",
        targets.stream().map(SqlQuoting::literal).toList(),
        " ORDER BY id DESC LIMIT " + 8 * NAMES_AT_ONCE,
        row -> new PastDuration(row.getString(1), row.getString(2), row.getLong(3)));
  }

  boolean hasEndedInDoubt(String key) throws SQLException {
    return query(
            "SELECT coalesce(error_code, '') FROM system.jobs WHERE user_name = session_user AND job_key = %s ORDER BY id DESC LIMIT 1"
                .formatted(SqlQuoting.literal(key)),
            row -> row.getString(1))
        .contains(SqlState.STATEMENT_COMPLETION_UNKNOWN.code());
  }

  long rowsWrittenUnder(String key) throws SQLException {
    return query(
            "SELECT output_rows FROM system.jobs WHERE user_name = session_user AND job_key = %s ORDER BY id DESC LIMIT 1"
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
