package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs an external program, and holds its exit code and output. */
public record ExternalProcessRun(int exit, String out, String err) {
  public static final Path STOWAGE = Path.of("..", "stowage").toAbsolutePath().normalize();

  /** Long enough for {@code ./stowage} to build first. */
  private static final int TIMEOUT_MINUTES = 15;

  /** Runs it from another folder than the repository's, with nothing on its input. */
  public static ExternalProcessRun run(Object... words) {
    try {
      Path out = Files.createTempFile("program", ".out");
      Path err = Files.createTempFile("program", ".err");
      Process process =
          builder(words).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      try {
        process.getOutputStream().close();
        int exit = process.onExit().orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES).join().exitValue();
        return new ExternalProcessRun(exit, Files.readString(out), Files.readString(err));
      } finally {
        process.destroy();
        Files.delete(out);
        Files.delete(err);
      }
    } catch (IOException e) {
      return new ExternalProcessRun(127, "", e.toString());
    }
  }

  /** Builds the command line. A word that is a list is replaced by its elements. */
  public static ProcessBuilder builder(Object... words) {
    List<String> command =
        Stream.of(words)
            .flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word))
            .map(String::valueOf)
            .toList();
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(new File(System.getProperty("java.io.tmpdir")));
    builder.environment().remove("STOWAGE_URL");
    return builder;
  }

  /** Takes this run for a probe of a tool. If it failed, the test is skipped, or fails in CI. */
  public void require(String tool) {
    assumeTrue(
        exit == 0 || Boolean.parseBoolean(System.getenv("CI")),
        () -> "install " + tool + " to run this test");
    succeeded();
  }

  /** Asserts that the program succeeded, and returns its standard output. */
  public String succeeded() {
    assertThat(exit).as("the exit code, after%n%s%s", out, err).isZero();
    return out;
  }

  /** Asserts that the program failed with a message of one line, and returns that message. */
  public String failed() {
    assertThat(exit).as("the exit code, after%n%s", out).isEqualTo(1);
    assertThat(err).hasLineCount(1);
    return err;
  }
}
