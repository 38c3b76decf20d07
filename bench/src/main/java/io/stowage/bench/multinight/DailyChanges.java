package io.stowage.bench.multinight;

import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Changes the freight tables as a day does: it adds the day's rows, of which 2% come one to three
 * days late, and it updates 0.1% and deletes 0.025% of the rows of the latest days.
 */
final class DailyChanges {
  private final Workload workload;
  private final StowageSystemUnderTest cluster;
  private final int correctedDays;

  DailyChanges(Workload workload, StowageSystemUnderTest cluster, int correctedDays) {
    this.workload = workload;
    this.cluster = cluster;
    this.correctedDays = correctedDays;
  }

  /** Moves the rows that arrive on the last days out of the loaded tables. */
  void holdBack(int days) throws SQLException {
    for (WorkloadTable table : growingTables()) {
      for (String form :
          List.of(
              "later_%1$s %2$s AS SELECT * FROM %1$s WHERE %3$s < %4$d",
              "%1$s %2$s AS SELECT * FROM %1$s WHERE %3$s >= %4$d")) {
        cluster.submit(
            "CREATE OR REPLACE TABLE "
                + form.formatted(table.name(), table.layout(), arrival(table.name()), days));
      }
    }
  }

  /** {@code age} counts the days that are still to come. */
  void runDay(int age) throws SQLException {
    for (WorkloadTable each : growingTables()) {
      String table = each.name();
      cluster.submit(
          "INSERT INTO %1$s SELECT * FROM later_%1$s WHERE %2$s = %3$d"
              .formatted(table, arrival(table), age));
      String recent =
          "%s < %d AND %s"
              .formatted(workload.rowAges().get(table), age + correctedDays, digest(table, age));
      Optional<String> measure =
          cluster.columns(table).stream()
              .filter(
                  column ->
                      column.type().matches("INTEGER|BIGINT")
                          && !column.name().matches(".*_(id|no)\""))
              .map(WorkloadTable.Column::name)
              .findFirst();
      if (measure.isPresent()) {
        cluster.submit(
            "UPDATE %1$s SET %2$s = %2$s + 1 WHERE %3$s < '004'"
                .formatted(table, measure.get(), recent));
      }
      cluster.submit("DELETE FROM %s WHERE %s >= 'fff'".formatted(table, recent));
    }
  }

  private List<WorkloadTable> growingTables() {
    return workload.tables().stream()
        .filter(table -> workload.rowAges().containsKey(table.name()))
        .toList();
  }

  private String arrival(String table) throws SQLException {
    return "%1$s - CASE left(%2$s, 2) WHEN '00' THEN 3 WHEN '01' THEN 2 WHEN '02' THEN 1 WHEN '03' THEN 1 WHEN '04' THEN 1 ELSE 0 END"
        .formatted(workload.rowAges().get(table), digest(table, -1));
  }

  private String digest(String table, int salt) throws SQLException {
    return cluster.columns(table).stream()
        .limit(3)
        .map(WorkloadTable.Column::name)
        .collect(Collectors.joining(", ", "md5(concat(" + salt + ", ", "))"));
  }
}
