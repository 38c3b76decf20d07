package io.stowage.coordinator.lifecycle;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Real Spark in a process of its own, with the jars that a POM in {@code iceberg-interop} names.
 */
final class SparkPeerProcess implements AutoCloseable {
  private static final Path PROJECT = Path.of("..").toAbsolutePath().normalize();
  private static final Path MODULE = PROJECT.resolve("iceberg-interop/spark-peer");
  private static final Duration TO_FETCH = Duration.ofMinutes(3);

  private final Process process;
  private final Path log;
  private final BufferedReader replies;
  private final BufferedWriter statements;

  /** Starts Spark, or skips the test if its jars cannot be fetched. */
  SparkPeerProcess(String jars, Path folder, Map<String, String> settings)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            classPath(MODULE.resolveSibling(jars), folder)));
    Stream.of("java.lang", "java.nio", "sun.nio.ch", "sun.util.calendar")
        .forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    Map<String, String> properties = new TreeMap<>(settings);
    properties.put("spark.master", "local[2]");
    properties.put("spark.driver.host", "127.0.0.1");
    properties.put("spark.ui.enabled", "false");
    properties.put("spark.local.dir", folder.resolve("scratch").toString());
    properties.put("spark.sql.shuffle.partitions", "2");
    properties.put("spark.sql.session.timeZone", "UTC");
    properties.put(
        "spark.sql.extensions",
        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions");
    properties.put("org.apache.iceberg.shaded.io.netty.noUnsafe", "false");
    properties.put("user.timezone", "UTC");
    Stream.of("stdin.encoding", "stdout.encoding").forEach(name -> properties.put(name, "UTF-8"));
    properties.forEach((name, value) -> command.add("-D" + name + "=" + value));
    command.add(MODULE.resolve("SparkSqlPeer.java").toString());
    log = folder.resolve("spark.log");
    process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectError(log.toFile()).start();
    replies = process.inputReader(StandardCharsets.UTF_8);
    statements = process.outputWriter(StandardCharsets.UTF_8);
  }

  private static String classPath(Path jars, Path folder) throws IOException, InterruptedException {
    Path log = folder.resolve("maven.log");
    Process maven =
        new ProcessBuilder(
                PROJECT.resolve("mvnw").toString(),
                "-B",
                "-q",
                "-f",
                jars.resolve("pom.xml").toString(),
                "package")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    boolean fetched = maven.waitFor(TO_FETCH) && maven.exitValue() == 0;
    maven.destroyForcibly();
    String problem = "Maven could not fetch Spark: " + Files.readString(log);
    if (!fetched && System.getenv("CI") != null) {
      throw new AssertionError(problem);
    }
    assumeTrue(fetched, problem);
    return Files.readString(jars.resolve("target/classpath"));
  }

  /** Runs statements, and gives the last one's rows a line each, with values between bars. */
  String run(String script) {
    String rows = "";
    for (String statement : script.split(";", -1)) {
      rows = runOne(statement.replace('\n', ' '));
    }
    return rows;
  }

  private String runOne(String statement) {
    try {
      statements.write(statement + "\n");
      statements.flush();
      StringJoiner rows = new StringJoiner("\n");
      for (String line = replies.readLine(); line != null; line = replies.readLine()) {
        if (line.equals("done")) {
          return rows.toString();
        } else if (line.startsWith("error ")) {
          throw new AssertionError("Spark failed on " + statement + ": " + line);
        } else if (line.startsWith("row ")) {
          rows.add(line.substring("row ".length()));
        }
      }
      throw new AssertionError("Spark has ended: " + Files.readString(log));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
