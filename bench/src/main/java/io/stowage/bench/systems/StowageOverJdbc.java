package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.bench.reference.Rows;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Table;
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
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A running Stowage cluster, reached as any client reaches it. */
public final class StowageOverJdbc implements SystemUnderTest {
  private static final Set<Cost> REPORTED = EnumSet.complementOf(EnumSet.of(Cost.BROADCAST_BYTES));

  /** In order of id, so that the latest job to write a table is the one that counts. */
  private static final String COSTS =
      "SELECT target, %s FROM system.jobs WHERE state = 'done' AND target IS NOT NULL ORDER BY id"
          .formatted(REPORTED.stream().map(Cost::column).collect(Collectors.joining(", ")));

  private final Connections connections;

  public StowageOverJdbc(List<URI> coordinators, String planner) throws SQLException {
    connections = new Connections(coordinators, "SET planner = '" + planner + "'");
  }

  @Override
  public void load(Table table) throws SQLException, IOException {
    switch (table) {
      case Table.Computed computed -> create(computed.name(), computed.layout(), computed.query());
      case Table.Streamed streamed -> {
        connections.submit(
            "CREATE OR REPLACE TABLE %s (%s) %s"
                .formatted(streamed.name(), streamed.columnDefinitions(), streamed.layout()));
        connections.borrow(connection -> copyIn(connection, streamed));
      }
    }
  }

  @Override
  public void run(Job job) throws SQLException {
    create(job.name(), job.layout(), job.query());
  }

  @Override
  public Map<String, Costs> costs() throws SQLException {
    return connections.repeatable(StowageOverJdbc::readCosts);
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
    connections.submit("DROP TABLE IF EXISTS " + table);
  }

  /** Runs a statement exactly once. */
  public void submit(String sql) throws SQLException {
    connections.submit(sql);
  }

  /** The rows of a query that changes nothing. */
  public Rows query(String sql) throws SQLException {
    return connections.repeatable(
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet result = statement.executeQuery(sql)) {
            return Rows.read(result);
          }
        });
  }

  @Override
  public void close() throws SQLException {
    connections.close();
  }

  private void create(String table, String layout, String query) throws SQLException {
    connections.submit("CREATE OR REPLACE TABLE %s %s AS\n%s".formatted(table, layout, query));
  }

  /** One COPY for all the parts, so that each partition ends up as a single sorted run. */
  private static long copyIn(Connection connection, Table.Streamed table)
      throws SQLException, IOException {
    // Such a COPY is not sent again, so it must not be given up on while the table is sorted.
    int silenceMillis = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, 0);
    PGCopyOutputStream copy =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class),
            "COPY " + table.name() + " FROM STDIN (FORMAT csv)");
    // Not closed on failure, since closing would publish the rows sent so far.
    Writer out = new BufferedWriter(new OutputStreamWriter(copy, UTF_8));
    for (Table.Part part : table.parts()) {
      part.writeCsv(out);
    }
    out.flush();
    long rows = copy.endCopy();
    connection.setNetworkTimeout(Runnable::run, silenceMillis);
    return rows;
  }

  private static Map<String, Costs> readCosts(Connection connection) throws SQLException {
    Map<String, Costs> costs = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet jobs = statement.executeQuery(COSTS)) {
      while (jobs.next()) {
        Map<Cost, Double> amounts = new EnumMap<>(Cost.class);
        for (Cost cost : REPORTED) {
          amounts.put(cost, jobs.getDouble(cost.column()));
        }
        costs.put(jobs.getString("target"), new Costs(amounts));
      }
    }
    return costs;
  }
}
