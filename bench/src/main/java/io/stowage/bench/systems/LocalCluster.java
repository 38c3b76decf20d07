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

  /** The cluster whose files are, or will be, in {@code folder}. */
  public LocalCluster(Path launcher, Path folder) {
    this.launcher = launcher.toAbsolutePath();
    this.folder = folder;
  }

  /** Starts the nodes with the options of {@code stowage up}. Only then does closing stop them. */
  public void start(List<String> options) throws IOException {
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    stowage("up", options);
  }

  /** One for each coordinator. */
  public List<URI> urls() throws IOException {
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
      System.err.println("The cluster in " + folder + " may still be running: " + e.getMessage());
    }
  }

  private String stowage(String verb, List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(launcher.toString(), verb, "--dir", folder.toString()));
    command.addAll(options);
    // A file and not a pipe, which the nodes could inherit and hold open.
    Path output = Files.createTempFile("stowage-" + verb, ".out");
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
      Files.delete(output);
    }
  }
}
