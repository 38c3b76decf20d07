package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A cluster on this machine, run through the {@code stowage} command as a user would run it. */
public final class LocalCluster implements AutoCloseable {
  /** Long enough for the command to build the project first. */
  private static final int PATIENCE_MINUTES = 15;

  private final Path launcher;
  private final Path folder;
  private final Thread stopOnExit = new Thread(this::stopQuietly);

  /** Nothing runs until {@link #start}. The cluster's files all go under {@code folder}. */
  public LocalCluster(Path launcher, Path folder) {
    this.launcher = launcher.toAbsolutePath();
    this.folder = folder;
  }

  /** Starts the nodes with the options of {@code stowage up}, and returns a URL per coordinator. */
  public List<URI> start(List<String> options) throws IOException {
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    stowage("up", options);
    return new ObjectMapper()
        .readTree(stowage("status", List.of("--json")))
        .path("urls")
        .valueStream()
        .map(url -> URI.create(url.asText()))
        .toList();
  }

  @Override
  public void close() throws IOException {
    if (Runtime.getRuntime().removeShutdownHook(stopOnExit)) {
      stowage("down", List.of());
    }
  }

  private void stopQuietly() {
    try {
      stowage("down", List.of());
    } catch (IOException e) {
      System.err.println(
          "The cluster under " + folder + " may still be running: " + e.getMessage());
    }
  }

  private String stowage(String verb, List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(launcher.toString(), verb, "--dir", folder.resolve("cluster").toString()));
    command.addAll(options);
    // A file and not a pipe, which the nodes could inherit and hold open.
    Path output = folder.resolve(verb + ".out");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(Redirect.INHERIT)
            .start();
    try {
      if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IOException(
            String.join(" ", command) + " did not succeed. " + Files.readString(output, UTF_8));
      }
      return Files.readString(output, UTF_8);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for stowage " + verb);
    } finally {
      process.destroy();
    }
  }
}
