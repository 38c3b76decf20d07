package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.bench.reference.DuckDbDatabase;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Tests psql, JDBC, psycopg2 and our own command line against one cluster. */
final class SqlClientsTest {
  @AutoClose
  private static final MultiProcessTestCluster CLUSTER =
      new MultiProcessTestCluster("--catalogs", "1");

  private static final URI URL = CLUSTER.urls().getFirst();

  /** Debian's Python, for which its psycopg2 package is installed. */
  private static final String PYTHON = "/usr/bin/python3";

  @TempDir Path folder;

  /**
   * Whoever has the TCP port while the cluster is down is never called, and so cannot ask for a
   * password.
   */
  @Test
  void psqlReachesALocalClusterOnlyThroughItsOwnFolderByTheFirstUrlOfUp() throws IOException {
    ExternalProcessRun.run("psql", "--version").require("psql (postgresql-client)");
    try (var own = new MultiProcessTestCluster("--catalogs", "1", "--workers", "2", "--tls")) {
      String first =
          own.stowage("up")
              .succeeded()
              .lines()
              .map(String::strip)
              .filter(line -> line.startsWith("postgresql://"))
              .findFirst()
              .orElseThrow();
      assertThat(
              ExternalProcessRun.run("psql", first, "-XAt", "-c", "\\conninfo", "-c", "SELECT 42")
                  .succeeded())
          .contains("via socket", "42");
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(own.folder().resolve("sockets"))))
          .isEqualTo("rwx------");
      String wrong = first.replaceFirst("admin:", "admin:wrong");
      assertThat(ExternalProcessRun.run("psql", wrong, "-c", "SELECT 42").err())
          .contains("password authentication failed");

      own.stowage("down").succeeded();
      assertThat(own.folder().resolve("sockets")).isEmptyDirectory();
      try (var squatter =
          ServerSocketChannel.open()
              .bind(
                  new InetSocketAddress(
                      InetAddress.getLoopbackAddress(), own.urls().getFirst().getPort()))) {
        assertThat(
                ExternalProcessRun.run("psql", first + "?connect_timeout=5", "-c", "SELECT 42")
                    .exit())
            .isNotZero();
        squatter.configureBlocking(false);
        assertThat(squatter.accept()).isNull();
      }
    }
  }

  @Test
  void psqlCopiesQueriesAndShowsWhereAnErrorIs() throws IOException {
    ExternalProcessRun.run("psql", "--version").require("psql (postgresql-client)");
    Path csv = write("ports.csv", "id,name\n1,\"Le Havre, FR\"\n2,\n3,\"\"\n");
    Path script =
        write(
            "script.sql",
            """
        CREATE TABLE ports (id INTEGER, name TEXT) PARTITIONED BY HASH (id);
        \\copy ports FROM '%s' (FORMAT csv, HEADER)
        SELECT count(name) FROM ports \\; SELECT max(id) FROM ports;
        SELECT berth FROM ports;
        COPY (SELECT * FROM ports ORDER BY id) TO STDOUT (FORMAT csv, HEADER);
        """
                .formatted(csv));
    ExternalProcessRun psql = ExternalProcessRun.run("psql", URL, "-XAt", "-f", script);
    assertThat(psql.succeeded())
        .startsWith("CREATE TABLE\nCOPY 3\n")
        .endsWith("3\n" + Files.readString(csv));
    assertThat(psql.err()).contains("LINE 1: SELECT berth FROM ports;\n               ^");
  }

  /** The result is far larger than the sockets' buffers, so its delivery stands still. */
  @ParameterizedTest
  @ValueSource(strings = {"cancel request", "CANCEL JOB", "statement_timeout"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aJobWhoseClientHasStoppedReadingIsEndedBy(String way) throws Exception {
    int rows = 100_000;
    String job = "FROM system.jobs WHERE job_key = '%s'".formatted(way);
    try (Connection stalled = CLUSTER.connect();
        Statement statement = stalled.createStatement()) {
      statement.execute("SET job_key = '%s'".formatted(way));
      if (way.equals("statement_timeout")) {
        statement.execute("SET statement_timeout = '10s'");
      }
      PGConnection driver = stalled.unwrap(PGConnection.class);
      CopyOut result =
          driver
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT repeat('x', 500) || i::text FROM generate_series(1, %d) g(i)) TO STDOUT"
                      .formatted(rows));
      result.readFromCopy();
      if (way.equals("cancel request")) {
        driver.cancelQuery();
      } else if (way.equals("CANCEL JOB")) {
        CLUSTER.execute("CANCEL JOB " + CLUSTER.rows("SELECT id " + job).getFirst());
        // The catalog says "cancelled" at once, and the coordinator looks twice a second.
        Thread.sleep(3000);
      }
      while (!CLUSTER.rows("SELECT state " + job).equals(List.of("cancelled"))) {
        Thread.sleep(100);
      }

      assertThatThrownBy(
              () -> {
                for (int row = 1; row < rows; row++) {
                  result.readFromCopy();
                }
              })
          .hasMessageContaining("cancelled");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"extended", "simple"})
  void whatIsSentTogetherIsOneTransactionUnderOneKey(String mode) throws SQLException {
    String table = "batch_" + mode;
    CLUSTER.execute("CREATE TABLE %s (k INTEGER NOT NULL)".formatted(table));
    try (Connection connection = CLUSTER.connect();
        Statement statement = connection.createStatement()) {
      connection
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.of(mode));
      statement.execute("PREPARE put (int) AS INSERT INTO %s VALUES ($1)".formatted(table));
      for (String each : List.of("INSERT INTO " + table + " VALUES (%s);", "EXECUTE put(%s);")) {
        assertThatThrownBy(() -> statement.execute(each.formatted(1) + each.formatted("NULL")))
            .hasMessageContaining("NOT NULL");
      }
      for (int sending = 0; sending < 2; sending++) {
        statement.execute("SET job_key = '%s'; EXECUTE put(2); EXECUTE put(3)".formatted(table));
      }
    }
    assertThat(CLUSTER.rows("SELECT k FROM %s ORDER BY k".formatted(table)))
        .containsExactly("2", "3");
  }

  @Test
  void psycopg2RunsATransactionWithParametersAndCopy() throws IOException {
    ExternalProcessRun.run(PYTHON, "-c", "import psycopg2").require("psycopg2 (python3-psycopg2)");
    Path script =
        write(
            "client.py",
            """
        import datetime, decimal, io, sys, psycopg2
        row = (1, "o'clock \\\\ \\u2693", decimal.Decimal("-1.50"), datetime.date(2024, 2, 29), datetime.datetime(2024, 2, 29, 1, 2, 3, 4), True, 0.1)
        with psycopg2.connect(sys.argv[1]) as connection, connection.cursor() as cursor:
            cursor.execute("CREATE TABLE py (n INTEGER, s TEXT, m DECIMAL(9,2), d DATE, t TIMESTAMP, b BOOLEAN, f DOUBLE PRECISION)")
            cursor.execute("INSERT INTO py VALUES (%s, %s, %s, %s, %s, %s, %s)", row)
            cursor.copy_from(io.StringIO("2\\n3\\n"), "py", columns=["n"])
            connection.commit()
            cursor.execute("SELECT * FROM py ORDER BY n")
            assert cursor.fetchall() == [row, (2,) + (None,) * 6, (3,) + (None,) * 6]
            try:
                cursor.execute("SELECT n / (n - 1) FROM py")
            except psycopg2.errors.DivisionByZero as error:
                connection.rollback()
                print(error.pgcode)
        """);
    assertThat(ExternalProcessRun.run(PYTHON, script, URL).succeeded()).isEqualTo("22012\n");
  }

  @Test
  void jdbcPreparesStatementsAndFetchesInPages() throws SQLException {
    CLUSTER.execute("CREATE TABLE scans (id BIGINT, at TIMESTAMP, fee DECIMAL(9,2), note TEXT)");
    try (Connection connection = CLUSTER.connect();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO scans VALUES (?, ?, ?, ?)");
        PreparedStatement select =
            connection.prepareStatement("SELECT at, fee * ?, note FROM scans WHERE id = ?");
        Statement series = connection.createStatement()) {
      for (int id = 0; id < 8; id++) {
        insert.setLong(1, id);
        insert.setTimestamp(2, Timestamp.valueOf("2024-01-01 00:00:0" + id));
        insert.setBigDecimal(3, BigDecimal.valueOf(id, 2));
        insert.setString(4, "note " + id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
      for (int id = 0; id < 8; id++) {
        select.setBigDecimal(1, new BigDecimal("1.5"));
        select.setInt(2, id);
        ResultSet row = select.executeQuery();
        assertThat(row.next()).isTrue();
        assertThat(List.of(row.getObject(1), row.getObject(2), row.getObject(3)))
            .containsExactly(
                Timestamp.valueOf("2024-01-01 00:00:0" + id),
                BigDecimal.valueOf(15L * id, 3),
                "note " + id);
      }
      connection.setAutoCommit(false);
      series.setFetchSize(999);
      ResultSet rows =
          series.executeQuery("SELECT n FROM generate_series(1, 100000) g(n) ORDER BY n");
      long count = 0;
      while (rows.next()) {
        assertThat(rows.getLong(1)).isEqualTo(++count);
      }
      assertThat(count).isEqualTo(100_000);
    }
  }

  @Test
  void jdbcCancelsARunningJob() throws SQLException {
    try (Connection connection = CLUSTER.connect();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(2);
      assertThatThrownBy(
              () ->
                  statement.execute(
                      "CREATE TABLE never AS SELECT max(md5(n::text)) AS m FROM generate_series(1, 100000000000) g(n)"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57014"));
    }
    assertThat(CLUSTER.rows("SELECT state FROM system.jobs WHERE target = 'never'"))
        .containsExactly("cancelled");
  }

  @Test
  void sqlPrintsAlignedTablesAndStopsAtAnError() throws IOException {
    assertThat(
            ExternalProcessRun.run(
                    ExternalProcessRun.STOWAGE,
                    "sql",
                    "--url",
                    URL,
                    "-c",
                    "SELECT * FROM (VALUES (1, 'a;b'), (200, NULL)) v(n, name) ORDER BY n")
                .succeeded())
        .isEqualTo("   n | name\n-----+------\n   1 | a;b\n 200 |\n(2 rows)\n");
    assertThat(
            CLUSTER
                .stowage(
                    "sql",
                    "-f",
                    write("bad.sql", "SELECT * FROM nowhere; CREATE TABLE after (n INTEGER)"))
                .failed())
        .contains("nowhere", "[42P01]");
    assertThat(CLUSTER.stowage("sql", "-c", "TABLE after").failed()).contains("[42P01]");
  }

  @Test
  void runOrdersItsJobsSkipsThoseOfAFailedOneAndRepeatsNone() throws Exception {
    Path later =
        write(
            "a.sql",
            "CREATE TABLE totals AS SELECT sum(n) AS n FROM legs; CREATE TABLE orphan AS TABLE doomed; SELECT * FROM totals");
    Path earlier =
        write(
            "b.sql",
            """
        SET planner = blind;
        CREATE TABLE legs AS SELECT n FROM generate_series(1, 100) g(n);
        INSERT INTO legs VALUES (1000);
        CREATE TABLE doomed AS SELECT 1 / (n - 1) AS n FROM legs""");
    for (int time = 0; time < 2; time++) {
      ExternalProcessRun run = CLUSTER.stowage("run", "--night", "monday", later, earlier);
      assertThat(run.out())
          .contains("failed doomed", "skipped orphan")
          .endsWith("4 done, 1 failed, 1 skipped\n");
      assertThat(run.exit()).isEqualTo(1);
    }
    assertThat(CLUSTER.rows("SELECT totals.n, count(*) FROM totals, legs GROUP BY 1"))
        .containsExactly("6050|101");
    assertThat(
            CLUSTER.rows(
                "SELECT planner FROM system.jobs WHERE target IN ('legs', 'totals') ORDER BY id"))
        .containsExactly("blind", "blind", "aware");
  }

  @Test
  void exportKeepsOrderAndTypesAndImportTakesItBack() throws Exception {
    CLUSTER.execute(
        """
        CREATE TABLE cargo AS SELECT n, n::smallint AS small, n * 1.25 AS fee, n / 7.0::double precision AS ratio, n % 2 = 0 AS even,
          DATE '2024-01-01' + n::integer AS day, TIMESTAMP '2024-01-01 00:00:00.5' AS at, CASE n % 3 WHEN 0 THEN '' WHEN 1 THEN E'a,"b"\\n' END AS "The note"
        FROM generate_series(1, 20000) g(n) ORDER BY n DESC""");
    CLUSTER.stowage("export", "cargo", "--to", folder).succeeded();
    Path file = folder.resolve("cargo.parquet");
    try (DuckDbDatabase duck = new DuckDbDatabase(folder, 1);
        Connection connection = duck.connect();
        Statement statement = connection.createStatement();
        ResultSet misplaced =
            statement.executeQuery(
                "SELECT count(*), count(*) FILTER (n <> 20000 - file_row_number) FROM read_parquet('"
                    + file
                    + "', file_row_number = true)")) {
      assertThat(misplaced.next() ? List.of(misplaced.getLong(1), misplaced.getLong(2)) : List.of())
          .isEqualTo(List.of(20_000L, 0L));
    }
    CLUSTER
        .stowage("import", "cargo2", file, "--layout", "PARTITIONED BY HASH (n) PARTITIONS 5")
        .succeeded();
    assertThat(CLUSTER.rows("SELECT * FROM cargo2 ORDER BY n DESC"))
        .isEqualTo(CLUSTER.rows("TABLE cargo"));
    assertThat(CLUSTER.rows("SELECT partitions FROM system.tables WHERE name = 'cargo2'"))
        .containsExactly("5");
  }

  @Test
  void importAndExportUseTheWorkersUnderALocation() throws Exception {
    Path lake = Files.createDirectories(folder.resolve("lake"));
    CLUSTER.execute("CREATE LOCATION lake '" + lake + "'");
    Files.writeString(lake.resolve("1.csv"), "id,zip\n1,7\n");
    CLUSTER
        .stowage(
            "import", "zips", lake, "--types", "zip TEXT", "--layout", "PARTITIONED BY HASH (id)")
        .succeeded();
    CLUSTER.stowage("export", "zips", "--to", "file://" + lake + "/out").succeeded();
    assertThat(lake.resolve("out/_SUCCESS")).exists();
    assertThat(CLUSTER.stowage("import", "zips", lake.resolve("out"), "--append").succeeded())
        .contains("Imported 1 rows");
    assertThat(CLUSTER.rows("SELECT id, zip || '!' FROM zips")).containsExactly("1|7!", "1|7!");
    assertThat(
            CLUSTER.rows(
                "SELECT count(*) FROM system.jobs WHERE target = 'zips' AND sql_text LIKE '%FROM read_%'"))
        .containsExactly("2");
  }

  @Test
  void importSendsCompressedAndChangedFilesFromTheClient() throws Exception {
    Path packed = folder.resolve("later.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write("note,id,junk\nb,2,x\n".getBytes(UTF_8));
    }
    CLUSTER.stowage("import", "notes", write("first.csv", "id\n1\n"), packed).succeeded();
    CLUSTER
        .stowage(
            "import",
            "notes",
            write("more.csv", "other,note\n1,007\n"),
            "--append",
            "--exclude",
            "other")
        .succeeded();
    assertThat(CLUSTER.rows("SELECT concat(id, note, junk) FROM notes ORDER BY id"))
        .containsExactly("1", "2bx", "007");
  }

  @Test
  void importSaysWhatItDecidedAndNamesItsOwnOptions() throws Exception {
    String text = "Weights;\nID;kg\n1;12,5\n2;n/a\nTotal;12,5\n";
    Path lake = Files.createDirectories(folder.resolve("sheets"));
    CLUSTER.execute(
        "CREATE LOCATION sheets '" + lake + "'; CREATE TABLE weights (id int, kg real)");
    for (Path file : List.of(write("sheet.csv", text), write("sheets/sheet.csv", text))) {
      assertThat(CLUSTER.stowage("import", "weights", file, "--append").failed())
          .contains("sheet.csv, line 5", "--skip-footer 1");
      assertThat(
              CLUSTER
                  .stowage("import", "weights", file, "--append", "--skip-footer", 1)
                  .succeeded())
          .contains("the delimiter is ';'", "\"kg\" has decimal commas");
    }
    assertThat(CLUSTER.rows("SELECT count(*), sum(kg)::int FROM weights")).containsExactly("4|25");
  }

  @Test
  void importInfersTypesFromAllRowsOfItsOwnFiles() throws Exception {
    String rows = "1,1,,a note that is long enough to fill a file\n".repeat(400_000);
    CLUSTER
        .stowage("import", "late", write("late.csv", "a,b,c,d\n" + rows + "2.5,02,3,x\n"))
        .succeeded();
    assertThat(CLUSTER.rows("SELECT count(*), max(a), min(b), sum(c) FROM late"))
        .containsExactly("400001|2.5|02|3");
  }

  @Test
  void aJobFileMayHaveAByteOrderMarkOrANamedEncoding() throws Exception {
    CLUSTER
        .stowage("run", write("marked.sql", "\uFEFFCREATE TABLE towns (name text);\r\n"))
        .succeeded();
    Path old =
        Files.writeString(
            folder.resolve("old.sql"),
            "INSERT INTO towns VALUES ('K\u00F6ln')",
            StandardCharsets.ISO_8859_1);
    assertThat(CLUSTER.stowage("run", old).failed()).contains("--encoding");
    CLUSTER.stowage("run", old, "--encoding", "windows-1252").succeeded();
    assertThat(CLUSTER.rows("TABLE towns")).containsExactly("K\u00F6ln");
  }

  @Test
  void importTakesFilesWhoseLinesEndInDifferentWays() throws Exception {
    CLUSTER
        .stowage("import", "endings", write("mac.csv", "k\r1\r2\r"), write("unix.csv", "k\n3\n"))
        .succeeded();
    assertThat(CLUSTER.rows("SELECT k FROM endings ORDER BY k")).containsExactly("1", "2", "3");
  }

  @Test
  void importDoesNotRoundANumericWithoutAScale() throws Exception {
    CLUSTER.execute("CREATE TABLE shares AS SELECT sum(1::bigint) AS x, 1::numeric(5,2) AS y");
    CLUSTER
        .stowage(
            "import",
            "shares",
            write("fine.csv", "x,y\n0.12345678901234567890,0.125\n"),
            "--append")
        .succeeded();

    Path files = Files.createDirectories(folder.resolve("fine"));
    CLUSTER.execute("CREATE LOCATION fine '" + files + "'");
    CLUSTER.execute(
        "COPY (SELECT 0.223456789012345678 AS x, 2 AS y) TO '%s/1.parquet' (FORMAT parquet)"
            .formatted(files));
    CLUSTER.stowage("import", "shares", files, "--append").succeeded();
    assertThat(CLUSTER.rows("SELECT x || ' ' || y FROM shares ORDER BY x"))
        .containsExactly("0.12345678901234567890 0.13", "0.223456789012345678 2.00", "1 1.00");
    assertThat(
            CLUSTER.rows(
                "SELECT x FROM read_parquet('%s/1.parquet', types => 'x NUMERIC')"
                    .formatted(files)))
        .containsExactly("0.223456789012345678");
  }

  @Test
  void importNamesTheBadFileAndCreatesNoTable() throws Exception {
    Path good = write("good.csv", "id,day\n1,2024-01-01\n");
    assertThat(
            CLUSTER
                .stowage("import", "days", good, write("bad.csv", "id,day\n2,2024-01-02\n3\n"))
                .failed())
        .contains("bad.csv", "line 3");
    CLUSTER.stowage("export", "system.nodes", "--to", folder).succeeded();
    assertThat(
            CLUSTER
                .stowage(
                    "import",
                    "days",
                    folder.resolve("system.nodes.parquet"),
                    write("torn.parquet", "PAR1"))
                .failed())
        .contains("torn.parquet");
    assertThat(CLUSTER.rows("SELECT name FROM system.tables WHERE name = 'days'")).isEmpty();
    CLUSTER.stowage("import", "days", good, good).succeeded();
    assertThat(CLUSTER.rows("SELECT sum(id), max(day) + 1 FROM days"))
        .containsExactly("2|2024-01-02");
    assertThat(CLUSTER.stowage("import", "days", good).failed()).contains("[42P07]");
  }

  @Test
  void importKeepsThePartitionColumnsInFolderNames() throws Exception {
    try (DuckDbDatabase duck = new DuckDbDatabase(folder, 1);
        Connection connection = duck.connect();
        Statement statement = connection.createStatement()) {
      for (String format : List.of("parquet", "csv")) {
        Path files = folder.resolve(format);
        statement.execute(
            """
            COPY (FROM (VALUES (1, DATE '2024-01-31', 'Le Havre'), (2, DATE '2024-02-01', 'a/b=ü'), (3, NULL, NULL)) t(id, day, port))
            TO '%s' (FORMAT %s, PARTITION_BY (day, port))"""
                .formatted(files, format));
        CLUSTER.stowage("import", "calls_" + format, files).succeeded();
        assertThat(
                CLUSTER.rows(
                    "SELECT id, day + 1, port FROM calls_%s ORDER BY id".formatted(format)))
            .containsExactly("1|2024-02-01|Le Havre", "2|2024-02-02|a/b=ü", "3|null|null");
      }
    }
    assertThat(CLUSTER.stowage("import", "calls", write("calls.json", "[{\"id\": 1}]")).failed())
        .contains("each line must be one whole JSON object");
    CLUSTER
        .stowage("import", "lines", write("calls.jsonl", "{\"id\": 1, \"at\": [2]}"))
        .succeeded();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
