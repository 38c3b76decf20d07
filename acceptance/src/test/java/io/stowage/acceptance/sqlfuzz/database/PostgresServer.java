package io.stowage.acceptance.sqlfuzz.database;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** A PostgreSQL server with the C collation, in a temporary folder and on a free loopback port. */
public final class PostgresServer implements AutoCloseable {
  public static final String HOW_TO_INSTALL =
      "install the PostgreSQL server, or name the folder of its initdb in POSTGRES_BIN";

  /**
   * Makes {@code =} mean the operators of {@code opaque-equality.sql} until the transaction ends.
   */
  public static final String USE_OPAQUE_EQUALITY = "SET LOCAL search_path = opaque, pg_catalog";

  /** Where Debian and Ubuntu keep the programs of each version, none of which is on the PATH. */
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED = "nobody";

  /**
   * JIT is off because, without statistics, PostgreSQL would take the tiny tables for large ones
   * and compile the queries.
   */
  private static final String SETTINGS =
      """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      max_connections = 500
      fsync = off
      # A parallel plan returns the branches of a UNION ALL in any order.
      max_parallel_workers_per_gather = 0
      jit = off
      statement_timeout = '5s'
      temp_file_limit = '1GB'
      log_min_messages = fatal
      """;

  private final Path programs;
  private final TemporaryFolder scratch =
      TemporaryFolder.in(Path.of(System.getProperty("java.io.tmpdir")));
  private final Path data = scratch.folder().resolve("data");
  private final boolean isRoot = System.getProperty("user.name").equals("root");
  private final String password = UUID.randomUUID().toString();
  private final int port = FreePortAllocator.pick();
  private final Thread stopOnExit = new Thread(this::stop);

  public PostgresServer(Path programs) throws IOException, SQLException {
    this.programs = programs;
    Path passwordFile = Files.writeString(scratch.folder().resolve("password"), password);
    if (isRoot) {
      run(List.of("chown", "-R", UNPRIVILEGED, scratch.folder().toString()));
    }
    runProgram(
        "initdb",
        "--username=fuzzer",
        "--auth=md5",
        "--pwfile=" + passwordFile,
        "--locale=C",
        "--encoding=UTF8",
        "--no-sync");
    Files.writeString(data.resolve("postgresql.auto.conf"), SETTINGS + "port = " + port);
    runProgram("pg_ctl", "--wait", "--log=" + scratch.folder().resolve("log"), "start");
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    try (ReferenceDatabase database = connect()) {
      URL script = Resources.getResource(PostgresServer.class, "opaque-equality.sql");
      database.define(List.of(Resources.toString(script, StandardCharsets.UTF_8)));
    }
  }

  /**
   * The folder of the server's programs. Without them the calling test is skipped, or fails in CI.
   */
  public static Path requirePrograms() throws IOException {
    Optional<Path> programs = programs();
    assumeTrue(programs.isPresent() || Boolean.parseBoolean(System.getenv("CI")), HOW_TO_INSTALL);
    return programs.orElseThrow(() -> new AssertionError(HOW_TO_INSTALL));
  }

  /** The folder of the server's programs: in POSTGRES_BIN, on the PATH, or the newest installed. */
  public static Optional<Path> programs() throws IOException {
    List<Path> folders = new ArrayList<>();
    Stream.of("POSTGRES_BIN", "PATH")
        .flatMap(name -> Stream.ofNullable(System.getenv(name)))
        .flatMap(path -> Stream.of(path.split(":")))
        .forEach(folder -> folders.add(Path.of(folder)));
    if (Files.isDirectory(VERSIONS)) {
      try (Stream<Path> versions = Files.list(VERSIONS)) {
        versions
            .sorted(Comparator.reverseOrder())
            .forEach(version -> folders.add(version.resolve("bin")));
      }
    }
    return folders.stream()
        .filter(folder -> Files.isExecutable(folder.resolve("postgres")))
        .findFirst();
  }

  public URI url() {
    return URI.create("postgresql://fuzzer:%s@127.0.0.1:%d/postgres".formatted(password, port));
  }

  public ReferenceDatabase connect() throws SQLException {
    return new ReferenceDatabase(connect("preferQueryMode=simple"));
  }

  /** Connects with these options of the driver. */
  public Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?%s".formatted(port, options), "fuzzer", password);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    stop();
  }

  private void stop() {
    try (scratch) {
      runProgram("pg_ctl", "--wait", "--mode=immediate", "stop");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runProgram(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (isRoot) {
      command.addAll(List.of("setpriv", "--reuid", UNPRIVILEGED, "--init-groups", "--"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "--pgdata=" + data));
    command.addAll(List.of(arguments));
    run(command);
  }

  private void run(List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(scratch.folder().toFile())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().lines().toList();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("%s failed: %s".formatted(command, output));
    }
  }
}
