package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import io.stowage.model.error.SqlState;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A running Stowage cluster, reached as any client reaches it. */
public final class StowageSystemUnderTest implements SystemUnderTest {
  /** Quotients have at least this many decimal places, and the workloads' other decimals fewer. */
  private static final int QUOTIENT_SCALE = 10;

  private final CoordinatorConnectionPool connections;
  private final String planner;
  private long lastCostedJob;
  private volatile @Nullable String purge;

  public StowageSystemUnderTest(List<URI> coordinators, String planner) throws SQLException {
    connections = new CoordinatorConnectionPool(coordinators, "SET planner = '" + planner + "'");
    this.planner = planner;
  }

  public String planner() {
    return planner;
  }

  @Override
  public void load(WorkloadTable table) throws SQLException, IOException {
    switch (table) {
      case WorkloadTable.Computed computed ->
          connections.submit(create(computed.name(), computed.layout(), computed.query()));
      case WorkloadTable.Streamed streamed -> {
        connections.submit(
            "CREATE OR REPLACE TABLE %s (%s) %s"
                .formatted(streamed.name(), streamed.columnDefinitions(), streamed.layout()));
        connections.borrow(connection -> copyIn(connection, streamed.name(), streamed.parts()));
      }
    }
  }

  @Override
  public void run(WorkloadJob job) throws SQLException {
    connections.submit(statement(job));
  }

  /** The statement that {@link #run} submits. */
  public static String statement(WorkloadJob job) {
    return create(job.name(), job.layout(), job.query());
  }

  @Override
  public synchronized Map<String, ReportedJobCosts> costs() throws SQLException {
    return connections.repeatable(this::readCosts);
  }

  @Override
  public void export(String table, Path csv) throws SQLException, IOException {
    String copy = "COPY (SELECT * FROM " + table + ") TO STDOUT (FORMAT csv)";
    connections.repeatable(
        connection -> {
          try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(csv))) {
            return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, out);
          }
        });
  }

  @Override
  public void drop(String table) throws SQLException {
    connections.submit(dropping(table));
  }

  private String dropping(String table) throws SQLException {
    String known = purge;
    if (known == null) {
      known = connections.repeatable(StowageSystemUnderTest::purgeClause);
      purge = known;
    }
    return "DROP TABLE IF EXISTS " + table + known;
  }

  /** What makes a DROP TABLE free the disk. An older release has no history, and needs nothing. */
  public static String purgeClause(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT * FROM system.history_totals");
      return " PURGE";
    } catch (SQLException e) {
      if (SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        return "";
      }
      throw e;
    }
  }

  /** Adds the rows of a CSV file to a table, as one job. */
  public void append(String table, Path csv) throws SQLException, IOException {
    connections.borrow(
        connection -> copyIn(connection, table, List.of(out -> out.write(Files.readString(csv)))));
  }

  /** The result of a query that returns one number. NULL counts as 0. */
  public long number(String sql) throws SQLException {
    return query(sql).values().getFirst().getFirst() instanceof Number number
        ? number.longValue()
        : 0;
  }

  /** Runs a statement exactly once. */
  public void submit(String sql) throws SQLException {
    connections.submit(sql);
  }

  /** The rows of a query that changes nothing. */
  public JdbcResultRows query(String sql) throws SQLException {
    return connections.repeatable(
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet result = statement.executeQuery(sql)) {
            return JdbcResultRows.read(result);
          }
        });
  }

  /**
   * As {@link #query}, for one that reads a large table. It may take any time, and runs under the
   * default planner, since the naive one would gather the whole table for an aggregate.
   */
  public JdbcResultRows longQuery(String sql) throws SQLException {
    return connections.repeatable(
        connection -> {
          int silenceMillis = connection.getNetworkTimeout();
          connection.setNetworkTimeout(Runnable::run, 0);
          try (Statement statement = connection.createStatement()) {
            statement.execute("SET planner = 'aware'");
            JdbcResultRows rows = JdbcResultRows.read(statement.executeQuery(sql));
            statement.execute("SET planner = '" + planner + "'");
            connection.setNetworkTimeout(Runnable::run, silenceMillis);
            return rows;
          }
        });
  }

  /** An older release lacks some columns of the system tables. */
  public boolean hasColumn(String table, String name) throws SQLException {
    return columns(table).stream().anyMatch(column -> column.name().equals('"' + name + '"'));
  }

  /** A table's columns, with DuckDB's names for their types, in which a quotient is a DOUBLE. */
  public List<WorkloadTable.Column> columns(String table) throws SQLException {
    return connections.repeatable(
        connection -> {
          try (PreparedStatement statement =
              connection.prepareStatement("SELECT * FROM " + table)) {
            ResultSetMetaData described = statement.getMetaData();
            List<WorkloadTable.Column> columns = new ArrayList<>();
            for (int i = 1; i <= described.getColumnCount(); i++) {
              columns.add(
                  new WorkloadTable.Column(
                      '"' + described.getColumnName(i) + '"',
                      type(connection, table, described, i)));
            }
            return columns;
          }
        });
  }

  /** The most places that a value of a plain NUMERIC column has. */
  private static int placesShown(Connection connection, String table, String column)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet most =
            statement.executeQuery(
                "SELECT max(length(split_part(\"%s\"::text, '.', 2))) FROM %s"
                    .formatted(column, table))) {
      most.next();
      return most.getInt(1);
    }
  }

  private static String type(
      Connection connection, String table, ResultSetMetaData described, int column)
      throws SQLException {
    int scale =
        described.getColumnType(column) != Types.NUMERIC
                || (described.getPrecision(column) > 0
                    && described.getScale(column) < QUOTIENT_SCALE)
            ? described.getScale(column)
            : placesShown(connection, table, described.getColumnName(column));
    return switch (described.getColumnType(column)) {
      case Types.NUMERIC -> scale < QUOTIENT_SCALE ? "DECIMAL(38, " + scale + ")" : "DOUBLE";
      case Types.BIT -> "BOOLEAN";
      default -> JDBCType.valueOf(described.getColumnType(column)).getName();
    };
  }

  @Override
  public void close() throws SQLException {
    connections.close();
  }

  private static String create(String table, String layout, String query) {
    return "CREATE OR REPLACE TABLE %s %s AS\n%s".formatted(table, layout, query);
  }

  /** One COPY for all the parts, so that each partition ends up as a single sorted run. */
  private static long copyIn(Connection connection, String table, List<WorkloadTable.Part> parts)
      throws SQLException, IOException {
    // Such a COPY is not sent again, so it must not be given up on while the table is sorted.
    int silenceMillis = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, 0);
    PGCopyOutputStream copy =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN (FORMAT csv)");
    // Not closed on failure, since closing would publish the rows sent so far.
    Writer out = new BufferedWriter(new OutputStreamWriter(copy, UTF_8));
    for (WorkloadTable.Part part : parts) {
      part.writeCsv(out);
    }
    out.flush();
    long rows = copy.endCopy();
    connection.setNetworkTimeout(Runnable::run, silenceMillis);
    return rows;
  }

  /** Runs a query once, after statements that change its connection's settings. */
  public JdbcResultRows queryAfter(String settings, String sql) throws SQLException {
    return connections.borrow(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute(settings);
            return JdbcResultRows.read(statement.executeQuery(sql));
          }
        });
  }

  /** An older release lacks some columns. */
  private static Set<JobCostMetric> costsAmong(ResultSetMetaData described) throws SQLException {
    Set<String> columns = new HashSet<>();
    for (int column = 1; column <= described.getColumnCount(); column++) {
      columns.add(described.getColumnName(column));
    }
    return Sets.filter(EnumSet.allOf(JobCostMetric.class), cost -> columns.contains(cost.column()));
  }

  private Map<String, ReportedJobCosts> readCosts(Connection connection) throws SQLException {
    Map<String, ReportedJobCosts> costs = new HashMap<>();
    long last = lastCostedJob;
    // In order of id, so that the latest job to write a table is the one that counts.
    String query =
        "SELECT * FROM system.jobs WHERE id > %d AND target IS NOT NULL AND user_name <> '%s' ORDER BY id"
            .formatted(last, FinishedJobPoller.BACKGROUND_USER);
    try (Statement statement = connection.createStatement();
        ResultSet jobs = statement.executeQuery(query)) {
      Set<JobCostMetric> reported = costsAmong(jobs.getMetaData());
      while (jobs.next()) {
        Map<JobCostMetric, Double> amounts = new EnumMap<>(JobCostMetric.class);
        for (JobCostMetric cost : reported) {
          amounts.put(cost, jobs.getDouble(cost.column()));
        }
        costs.put(jobs.getString("target"), new ReportedJobCosts(amounts));
        last = jobs.getLong("id");
      }
    }
    lastCostedJob = last;
    return costs;
  }
}
