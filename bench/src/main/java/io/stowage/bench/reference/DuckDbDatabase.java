package io.stowage.bench.reference;

import io.stowage.bench.workload.GeneratedCsvFiles;
import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;

/**
 * A temporary DuckDB database, set as near to PostgreSQL's meaning as it goes. Any number of
 * threads may use it at once.
 *
 * <p>What no setting mends: AVG and quotients of DECIMALs are DOUBLEs; a CAST of text to an integer
 * accepts a fraction; DOUBLE overflow gives infinity; DECIMAL without a precision is DECIMAL(18,
 * 3); LIKE has no escape character unless one is named.
 */
public final class DuckDbDatabase implements AutoCloseable {
  private static final long SLICE_LENGTH = 1 << 19;

  private final TemporaryFolder scratch;
  private final DuckDBConnection database;

  /** Keeps what does not fit in memory under {@code folder}, until it is closed. */
  public DuckDbDatabase(Path folder, int threads) throws SQLException {
    this(folder, threads, false);
  }

  /** A database that keeps its tables compressed in a file, for those that outgrow the memory. */
  public static DuckDbDatabase onDisk(Path folder, int threads) throws SQLException {
    return new DuckDbDatabase(folder, threads, true);
  }

  private DuckDbDatabase(Path folder, int threads, boolean onDisk) throws SQLException {
    scratch = TemporaryFolder.in(folder);
    Properties settings = new Properties();
    settings.setProperty("integer_division", "true");
    settings.setProperty("default_null_order", "nulls_last_on_asc_first_on_desc");
    settings.setProperty("preserve_identifier_case", "lowercase");
    // On, DuckDB would download extensions that a query needs; there is no gain to measure. It is
    // off so that the reference needs no network. Turn it on only for a workload that needs one. No
    // journal entry covers it.
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", Integer.toString(threads));
    if (onDisk) {
      settings.setProperty("memory_limit", "30%");
    }
    settings.setProperty("temp_directory", scratch.folder().resolve("spill").toString());
    String file = onDisk ? scratch.folder().resolve("tables.duckdb").toString() : "";
    database =
        DriverManager.getConnection("jdbc:duckdb:" + file, settings).unwrap(DuckDBConnection.class);
  }

  /** A folder for files that need not outlive the database. */
  public Path folder() {
    return scratch.folder();
  }

  /** A connection of its own, for prepared statements and appenders. The caller closes it. */
  public DuckDBConnection connect() throws SQLException {
    return database.duplicate();
  }

  public void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public JdbcResultRows query(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return JdbcResultRows.read(result);
    }
  }

  public List<WorkloadTable.Column> columns(String table) throws SQLException {
    return query("DESCRIBE " + table).values().stream()
        .map(
            row ->
                new WorkloadTable.Column(
                    String.valueOf(row.getFirst()), String.valueOf(row.get(1))))
        .toList();
  }

  public void load(WorkloadTable table) throws SQLException {
    String create = "CREATE OR REPLACE TABLE " + table.name() + " AS ";
    switch (table) {
      case WorkloadTable.Computed computed -> {
        execute(create + "FROM (" + computed.query() + ") LIMIT 0");
        insertSideBySide(table.name(), computed.slices(SLICE_LENGTH));
      }
      case WorkloadTable.Streamed streamed -> {
        try (TemporaryFolder parts = TemporaryFolder.in(folder())) {
          List<Path> files = write(streamed.parts(), parts.folder());
          execute(create + "FROM " + readCsv(files, streamed.columns()));
        }
      }
    }
  }

  /**
   * Runs the INSERTs concurrently, because DuckDB runs a {@code generate_series} on a single
   * thread.
   */
  private void insertSideBySide(String table, List<String> queries) throws SQLException {
    Optional<SQLException> failure =
        queries.parallelStream()
            .<SQLException>mapMulti(
                (query, failures) -> {
                  try {
                    execute("INSERT INTO " + table + " " + query);
                  } catch (SQLException e) {
                    failures.accept(e);
                  }
                })
            .findAny();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /** The path as a SQL string. */
  public static String literal(Path file) {
    return "'" + file.toString().replace("'", "''") + "'";
  }

  /**
   * SQL that reads files as PostgreSQL's COPY writes them: only an empty field without quotes is
   * NULL.
   */
  static String readCsv(List<Path> files, List<WorkloadTable.Column> columns) {
    return """
        read_csv([%s], columns = {%s}, auto_detect = false, header = false,
                 delim = ',', quote = '"', escape = '"', allow_quoted_nulls = false)"""
        .formatted(
            files.stream().map(DuckDbDatabase::literal).collect(Collectors.joining(", ")),
            columns.stream()
                .map(column -> column.name() + ": '" + column.type() + "'")
                .collect(Collectors.joining(", ")));
  }

  private static List<Path> write(List<WorkloadTable.Part> parts, Path folder) {
    return parts.parallelStream()
        .map(part -> GeneratedCsvFiles.fileOf(part, folder).path())
        .toList();
  }

  @Override
  public void close() throws SQLException {
    try (scratch) {
      database.close();
    }
  }
}
