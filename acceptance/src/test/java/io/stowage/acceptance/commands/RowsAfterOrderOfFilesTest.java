package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order that {@code stowage run} gives its jobs, as the rows of a cluster show it. */
final class RowsAfterOrderOfFilesTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sales RENAME TO former_sales; ALTER TABLE delivery RENAME TO sales",
        "DELETE FROM sales WHERE day = 1; INSERT INTO sales TABLE delivery"
      })
  void aFailedLoadLeavesTheLiveTableItsRows(String swap) throws Exception {
    var nights = NightSeriesTestbed.in(cluster, folder);
    nights.execute("CREATE TABLE sales AS SELECT 1 AS day, 5 AS euros");

    ExternalProcessRun run =
        nights.run(1, "CREATE TABLE delivery AS SELECT * FROM read_csv('@/missing.csv');" + swap);

    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.out() + run.err()).contains("missing.csv");
    assertThat(cluster.column("SELECT euros FROM sales")).containsExactly("5");
  }

  @Test
  void readersThatAreNamedFirstGetTheNewRows() throws Exception {
    cluster.execute(
        """
        CREATE SCHEMA s; CREATE TABLE log (file text); CREATE TABLE s.staging AS SELECT 1 AS euros;
        CREATE MATERIALIZED VIEW s.total AS SELECT sum(euros) AS euros FROM s.staging""");

    cluster
        .stowage(
            "run",
            file("dashboard", "CREATE OR REPLACE TABLE s.dashboard AS TABLE s.total"),
            file("refresh", "REFRESH MATERIALIZED VIEW s.total"),
            file("staging", "TRUNCATE s.staging; INSERT INTO s.staging VALUES (2)"))
        .succeeded();

    assertThat(cluster.column("TABLE s.total")).containsExactly("2");
    assertThat(cluster.column("TABLE s.dashboard")).containsExactly("2");
    assertThat(cluster.column("TABLE log")).containsExactly("dashboard", "refresh", "staging");
  }

  private Path file(String name, String jobs) throws Exception {
    return Files.writeString(
        folder.resolve(name + ".sql"),
        "CREATE SCHEMA IF NOT EXISTS s;\n%s;\nINSERT INTO log VALUES ('%s');"
            .formatted(jobs, name));
  }
}
