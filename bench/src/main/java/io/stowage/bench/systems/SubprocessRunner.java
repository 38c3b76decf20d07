package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs external programs and waits for them to end. */
public final class SubprocessRunner {
  /** Long enough for a command to download and build something first. */
  private static final int TIMEOUT_MINUTES = 15;

  private SubprocessRunner() {}

  public static String run(String... command) throws IOException {
    return run(List.of(command));
  }

  /** Runs the lines of a shell script, up to the first that fails. */
  public static String shell(String script) throws IOException {
    return run("sh", "-ec", script);
  }

  /** Returns what the command printed, or throws unless it succeeded. */
  public static String run(List<String> command) throws IOException {
    // A file and not a pipe, which the command's children could inherit and hold open.
    Path output = Files.createTempFile("stowage-bench", ".out");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(output.toFile())
              .redirectError(Redirect.INHERIT)
              .start();
      boolean succeeded = succeeds(process);
      String printed = Files.readString(output, UTF_8);
      if (!succeeded) {
        throw new IOException(String.join(" ", command) + " did not succeed. " + printed);
      }
      return printed;
    } finally {
      Files.delete(output);
    }
  }

  private static boolean succeeds(Process process) throws InterruptedIOException {
    try {
      return process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && process.exitValue() == 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for process " + process.pid());
    } finally {
      process.destroy();
    }
  }
}
