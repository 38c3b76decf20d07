package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A running Stowage cluster, reached as any client reaches it. */
public final class StowageOverJdbc implements SystemUnderTest {
  /** In order of id, so that the latest job to write a table is the one that counts. */
  private static final String COSTS =
      """
      SELECT target, planning_ms, shuffled_bytes, naive_bytes, wire_bytes, replica_bytes, sorted_rows, scanned_rows
      FROM system.jobs WHERE state = 'done' AND target IS NOT NULL ORDER BY id""";

  private final Connections connections;

  public StowageOverJdbc(List<URI> coordinators, String planner) {
    connections = new Connections(coordinators, "SET planner = '" + planner + "'");
  }

  @Override
  public void load(Table table) throws SQLException, IOException {
    switch (table) {
      case Table.Computed computed -> create(computed.name(), computed.layout(), computed.query());
      case Table.Streamed streamed -> {
        connections.execute(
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
    return connections.borrow(StowageOverJdbc::readCosts);
  }

  @Override
  public void export(String table, Path csv) throws SQLException, IOException {
    String copy = "COPY (SELECT * FROM " + table + ") TO STDOUT (FORMAT csv)";
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(csv))) {
      connections.borrow(
          connection -> connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, out));
    }
  }

  @Override
  public void drop(String table) throws SQLException {
    connections.execute("DROP TABLE IF EXISTS " + table);
  }

  @Override
  public void close() throws SQLException {
    connections.close();
  }

  private void create(String table, String layout, String query) throws SQLException {
    connections.execute("CREATE OR REPLACE TABLE %s %s AS\n%s".formatted(table, layout, query));
  }

  /** One COPY for all the parts, so that each partition ends up as a single sorted run. */
  private static long copyIn(Connection connection, Table.Streamed table)
      throws SQLException, IOException {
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
    return copy.endCopy();
  }

  private static Map<String, Costs> readCosts(Connection connection) throws SQLException {
    Map<String, Costs> costs = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet jobs = statement.executeQuery(COSTS)) {
      while (jobs.next()) {
        costs.put(
            jobs.getString("target"),
            new Costs(
                jobs.getDouble("planning_ms"),
                jobs.getLong("shuffled_bytes"),
                jobs.getLong("naive_bytes"),
                jobs.getLong("wire_bytes"),
                jobs.getLong("replica_bytes"),
                jobs.getLong("sorted_rows"),
                jobs.getLong("scanned_rows")));
      }
    }
    return costs;
  }
}
