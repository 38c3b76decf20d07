package io.stowage.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TableChecksumTest {
  private static final List<WorkloadTable.Column> COLUMNS =
      Stream.of("BIGINT", "DECIMAL(9,2)", "VARCHAR", "DATE", "TIMESTAMP", "BOOLEAN", "DOUBLE")
          .map(type -> new WorkloadTable.Column("a_" + type.replaceAll("\\W", ""), type))
          .toList();
  private static final String FIRST =
      "(1, 2.50, 'ab', '2024-01-01', '2024-01-01 10:00:00', true, 0.5)";
  private static final String SECOND =
      "(-7, 0.01, 'cd', '2024-03-01', '2024-01-01 11:00:00', NULL, 80.25)";
  private static final String BOTH = FIRST + ", " + SECOND;

  @Test
  void anyChangeShowsButOrderAndRoundingDoNot(@TempDir Path folder) throws SQLException {
    try (DuckDbDatabase database = new DuckDbDatabase(folder, 1)) {
      TableChecksum right = checksum(database, BOTH);
      assertThat(right.matches(checksum(database, SECOND + ", " + FIRST))).isTrue();
      assertThat(right.matches(checksum(database, BOTH.replace("80.25", "80.25000000001"))))
          .isTrue();
      for (String wrong :
          List.of(
              FIRST,
              BOTH + ", " + FIRST,
              BOTH.replace("-7", "7"),
              BOTH.replace("2.50", "2.51"),
              BOTH.replace("'ab'", "'ba'"),
              BOTH.replace("03-01", "03-02"),
              BOTH.replace("11:00:00", "11:00:01"),
              BOTH.replace("NULL", "false"),
              BOTH.replace("80.25", "80.2501"),
              FIRST.replace("'ab'", "'cd'") + ", " + SECOND.replace("'cd'", "'ab'"))) {
        assertThat(right.matches(checksum(database, wrong))).as(wrong).isFalse();
      }
    }
  }

  private static TableChecksum checksum(DuckDbDatabase database, String rows) throws SQLException {
    database.execute(
        COLUMNS.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "CREATE OR REPLACE TABLE t (", ")")));
    database.execute("INSERT INTO t VALUES " + rows);
    return TableChecksum.of("t", COLUMNS, database::query);
  }
}
