package io.stowage.cli.training;

import io.stowage.cli.StowageMain;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs a typical workload on a small cluster, so that the JVMs of its nodes and of this command
 * record which classes they load and how their hot code behaves. Each writes an ahead-of-time cache
 * when it exits.
 */
public final class AotCacheTrainingRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(6);

  /** The first rounds make the kernels hot. */
  private static final int LARGE_ROUNDS = 3;

  /** The code that runs once for each job, task or file needs more jobs, but few rows. */
  private static final int SMALL_ROUNDS = 4;

  private static final int SHRINKING = 50;

  private final Path scratch;

  private AotCacheTrainingRun(Path scratch) {
    this.scratch = scratch;
  }

  /** The only argument is an empty folder to work in. */
  public static void main(String[] args) {
    // Nodes do not receive the Ctrl-C that ends a build.
    Runtime.getRuntime().addShutdownHook(new Thread(AotCacheTrainingRun::killNodes));
    try {
      CompletableFuture.runAsync(new AotCacheTrainingRun(Path.of(args[0]))::runWorkload)
          .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      System.getLogger(AotCacheTrainingRun.class.getName())
          .log(System.Logger.Level.ERROR, "the training failed", e);
      System.exit(1);
    }
    System.exit(0);
  }

  private static void killNodes() {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }

  private void runWorkload() {
    stowage("up", "--catalogs=1", "--workers=2", "--worker-cores=2", "--worker-memory=1g");
    stowage("status", "--json");
    String tables = script("tables.sql");
    stowage("run", tables, "--param=shrinking=1");
    stowage("export", "members", "--to=" + scratch);
    stowage("import", "imported", scratch.resolve("members.parquet").toString());
    stowage("import", "sample", script("sample.csv"));
    String jobs = script("jobs.sql");
    for (int round = 0; round < LARGE_ROUNDS; round++) {
      stowage("run", jobs);
    }
    stowage("run", tables, "--param=shrinking=" + SHRINKING);
    stowage("sql", "-c", "CREATE OR REPLACE TABLE imported AS SELECT * FROM members");
    for (int round = 0; round < SMALL_ROUNDS; round++) {
      stowage("run", jobs);
    }
    stowage("sql", "-c", "SELECT * FROM system.jobs", "-c", "DROP TABLE imported");
    // On real machines every connection begins with TLS.
    stowage("up", "--tls");
    stowage("tls", "rotate");
    stowage("sql", "-c", "SELECT count(*) FROM members");
    endNodes();
    stowage("down");
  }

  /**
   * Stops the nodes and waits for them. {@code stowage down} would kill them before they have
   * written their caches.
   */
  private static void endNodes() {
    List<ProcessHandle> nodes = ProcessHandle.current().children().toList();
    nodes.forEach(ProcessHandle::destroy);
    nodes.forEach(node -> node.onExit().join());
  }

  private void stowage(String... words) {
    Stream<String> cluster = Stream.of("--dir=" + scratch.resolve("cluster"));
    if (StowageMain.execute(Stream.concat(Stream.of(words), cluster).toArray(String[]::new)) != 0) {
      throw new IllegalStateException("stowage " + String.join(" ", words) + " failed");
    }
  }

  private String script(String name) {
    Path file = scratch.resolve(name);
    try (InputStream text =
        Objects.requireNonNull(AotCacheTrainingRun.class.getResourceAsStream(name))) {
      Files.copy(text, file);
      return file.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
