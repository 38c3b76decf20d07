package io.stowage.coordinator.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Records the catalogs of a test class, and then has {@link LogReplay} check their logs in another
 * JVM. That has other identity hashes, another order of immutable sets and maps, and other clocks.
 * The logs stay in {@code target/catalog-logs}.
 */
public final class MembersAgree implements BeforeAllCallback, AfterAllCallback {
  /** Enough for a few small tables. */
  private static final long SMALL_CAPACITY = 40_000;

  private Optional<Path> folder = Optional.empty();

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    // Whoever has asked for the logs of all tests checks them too.
    if (System.getProperty(CommandRecorder.FOLDER_PROPERTY) == null) {
      Path parent = Files.createDirectories(Path.of("target", "catalog-logs").toAbsolutePath());
      folder =
          Optional.of(
              Files.createTempDirectory(parent, context.getRequiredTestClass().getSimpleName()));
      System.setProperty(CommandRecorder.FOLDER_PROPERTY, folder.get().toString());
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException, InterruptedException {
    if (folder.isPresent()) {
      System.clearProperty(CommandRecorder.FOLDER_PROPERTY);
      LogReplay.addLogsWithCapacity(folder.get(), SMALL_CAPACITY);
      replayInAnotherJvm(folder.get());
    }
  }

  private static void replayInAnotherJvm(Path logs) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:hashCode=3",
            "-Duser.timezone=Asia/Kolkata",
            LogReplay.class.getName(),
            logs.toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process replay = builder.redirectErrorStream(true).start();
    String report = new String(replay.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(replay.waitFor()).as("%s", report).isZero();
    assertThat(report).as("the kinds of commands that were replayed").contains("Submit");
  }
}
