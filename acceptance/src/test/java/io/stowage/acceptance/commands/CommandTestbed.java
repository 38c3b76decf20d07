package io.stowage.acceptance.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.cli.StowageMain;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.night.AbsentJobs;
import io.stowage.cli.night.EarlierReleases;
import io.stowage.cli.night.FileOrder;
import io.stowage.cli.night.JobFile;
import io.stowage.cli.night.JobFileParser;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.NightFiles;
import io.stowage.cli.night.NightRun;
import io.stowage.cli.night.RerunRequest;
import io.stowage.cli.night.RetryingJobSubmitter;
import io.stowage.gateway.console.WebConsoleServer;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A cluster within this process, and the {@code stowage} command as its client. */
final class CommandTestbed implements AutoCloseable {
  static final String PASSWORD = "secret";

  private final InProcessCluster cluster = new InProcessCluster(3);
  private final PostgresProtocolServer gateway = cluster.listen(PASSWORD);
  private boolean listening = true;

  String url() {
    return "postgresql://admin:%s@127.0.0.1:%d/stowage".formatted(PASSWORD, gateway.port());
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage?preferQueryMode=simple".formatted(gateway.port()),
        "admin",
        PASSWORD);
  }

  WebConsoleServer serveHttp() {
    return new WebConsoleServer(NodeAddress.loopback(0), gateway, Map.of(), InstantSource.system());
  }

  /** Runs a command in this process, which is quicker than by the launcher. */
  ExternalProcessRun stowage(Object... words) {
    return stowageAt(url(), words);
  }

  ExternalProcessRun stowageAt(String url, Object... words) {
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    System.setErr(new PrintStream(err, true, UTF_8));
    try {
      int exit =
          StowageMain.execute(
              Stream.concat(Stream.of(words).map(String::valueOf), Stream.of("--url", url))
                  .toArray(String[]::new));
      return new ExternalProcessRun(exit, out.toString(UTF_8), err.toString(UTF_8));
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The first column of a query's rows, sorted. */
  List<String> column(String query) throws SQLException {
    try (Connection connection = connect()) {
      return column(connection, query);
    }
  }

  static List<String> column(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(String.valueOf(rows.getString(1)));
      }
      return values.stream().sorted().toList();
    }
  }

  /**
   * Runs the night monday as the user of a URL, and gives each line to a listener as it is printed.
   */
  static List<JobEndState> runNight(String url, String night, Consumer<String> lines)
      throws SQLException {
    return runNight(
        url,
        "monday",
        List.of(new JobFile("/f", "/f", Map.of(), JobFileParser.parse("f", "/f", night))),
        lines);
  }

  /** It gives up at once if the cluster is out of reach. */
  static List<JobEndState> runNight(
      String url, String name, List<JobFile> files, Consumer<String> lines) throws SQLException {
    try (var submitter =
        new RetryingJobSubmitter(
            new CoordinatorConnector(List.of(URI.create(url))), Duration.ZERO)) {
      return new NightRun(
              name,
              new NightFiles(files, AbsentJobs.UNSTATED),
              new RerunRequest(FileOrder.GIVEN, List.of(), true),
              1,
              submitter,
              new EarlierReleases(submitter)::haveRun,
              outputTo(lines))
          .run();
    }
  }

  static NightRun.NightOutput outputTo(Consumer<String> lines) {
    return new NightRun.NightOutput() {
      @Override
      public void say(String line) {
        lines.accept(line);
      }

      @Override
      public void ended(String line, int count, int total) {
        lines.accept(line);
      }
    };
  }

  static List<JobFile> jobsIn(List<Path> files, Map<String, String> parameters) throws IOException {
    List<JobFile> jobs = new ArrayList<>();
    for (Path file : files) {
      jobs.add(JobFile.of(file, Files.readString(file), parameters));
    }
    return jobs;
  }

  static void assertStale(ExternalProcessRun run, String reason) {
    assertThat(run.out() + run.err()).containsPattern("] stale .*" + reason);
    assertThat(run.exit()).isEqualTo(1);
  }

  /** Puts the catalog's clock forward. */
  void skip(Duration time) {
    cluster.skip(time);
  }

  /** Breaks every client's connection. */
  void stopListening() {
    if (listening) {
      listening = false;
      gateway.close();
    }
  }

  @Override
  public void close() {
    try (cluster) {
      stopListening();
    }
  }
}
