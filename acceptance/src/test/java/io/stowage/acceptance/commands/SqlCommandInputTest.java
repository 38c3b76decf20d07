package io.stowage.acceptance.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.cli.StowageMain;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code stowage sql} makes of its options, its standard input and its standard output. */
final class SqlCommandInputTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @BeforeEach
  void createTable() throws SQLException {
    cluster.execute("CREATE TABLE t AS SELECT 200::int AS k");
  }

  @Test
  void commandsAndFilesRunInTheirOrder(@TempDir Path folder) throws Exception {
    String append = "UPDATE t SET k = k * 10 + ";
    Path file = Files.writeString(folder.resolve("one.sql"), append + 1);

    cluster.stowage("sql", "-f", file, "-c", append + 2, "-f", file, "-c", append + 3).succeeded();

    assertThat(cluster.column("TABLE t")).containsExactly("2001213");
  }

  @Test
  void aFileBetweenBeginAndRollbackIsUndone(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("trial.sql"), "DELETE FROM t;");
    cluster.stowage("sql", "-c", "BEGIN", "-f", file, "-c", "ROLLBACK").succeeded();

    assertThat(cluster.column("TABLE t")).containsExactly("200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET job_key = 'ann''s'; SELECT count(*) FROM system.tables",
        "SET job_key = 'k'; SELECT count(*) FROM pg_class; SELECT current_setting('TimeZone')",
        "SELECT set_config('job_key', 'k', false)",
        "SET job_key_scope = 'BATCH'; SET job_key = 'k'; TRUNCATE t; INSERT INTO t VALUES (200); TABLE pg_am"
      })
  void aQueryOfTheCatalogsLeavesTheKeyToTheWrite(String start) throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      cluster.stowage("sql", "-c", start + "; INSERT INTO t VALUES (1)").succeeded();
    }

    assertThat(cluster.column("TABLE t")).containsExactlyInAnyOrder("200", "1");
  }

  @Test
  void aQueryOfATableUsesTheKeyUp() throws SQLException {
    String script = "SET job_key = 'k'; SELECT k FROM t; INSERT INTO t VALUES (1)";
    for (int sending = 0; sending < 2; sending++) {
      cluster.stowage("sql", "-c", script).succeeded();
    }

    assertThat(cluster.column("TABLE t")).containsExactlyInAnyOrder("200", "1", "1");
  }

  @Test
  void theRowsAfterAPipedCopyAreNotRun() throws SQLException {
    InputStream real = System.in;
    System.setIn(new ByteArrayInputStream("COPY t FROM STDIN;\nTRUNCATE t\n".getBytes(UTF_8)));
    try {
      assertThat(cluster.stowage("sql").err()).contains("standard input");
    } finally {
      System.setIn(real);
    }
    assertThat(cluster.column("TABLE t")).containsExactly("200");
  }

  @Test
  void aBinaryCopyKeepsItsBytes() {
    PrintStream real = System.out;
    var bytes = new ByteArrayOutputStream();
    System.setOut(new PrintStream(bytes, true, UTF_8));
    try {
      assertThat(
              StowageMain.execute(
                  new String[] {
                    "sql", "--url", cluster.url(), "-c", "COPY t TO STDOUT (FORMAT binary)"
                  }))
          .isZero();
    } finally {
      System.setOut(real);
    }
    assertThat(HexFormat.of().formatHex(bytes.toByteArray())).endsWith("000000c8ffff");
  }
}
