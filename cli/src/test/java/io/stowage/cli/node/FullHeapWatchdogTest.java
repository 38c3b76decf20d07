package io.stowage.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullHeapWatchdogTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final FullHeapWatchdog watchdog = new FullHeapWatchdog(Duration.ofSeconds(2), 1000);

  @Test
  void aNodeIsStuckAfterTwelveRoundsOfCollectingInAFullHeap() {
    assertNotStuck(11, 2, 2, 50);
    watchdog.noteUsed(930);
    assertThat(watchdog.isStuckAfterRound(2 * SECOND, 2 * SECOND, 50)).isTrue();
  }

  @Test
  void sixRoundsAreEnoughIfNothingElseHappensInThem() {
    assertNotStuck(5, 2, 2, 0);
    assertThat(watchdog.isStuckAfterRound(2 * SECOND, 2 * SECOND, 0)).isTrue();
  }

  @Test
  void longCollectionsNeedFewerRounds() {
    assertNotStuck(2, 20, 20, 0);
    assertThat(watchdog.isStuckAfterRound(20 * SECOND, 20 * SECOND, 0)).isTrue();
  }

  @Test
  void aPauseOfTheProcessProvesNothingEvenAmidACollection() {
    assertNotStuck(1, 3600, 3600, 0);
    assertNotStuck(100, 3600, 1, 0);
  }

  @Test
  void aNodeThatComputesOrAllocatesIsNotStuck() {
    assertNotStuck(100, 2, 1, 0);
    assertNotStuck(100, 2, 2, 200);
  }

  @Test
  void anOddRoundTakesBackOnlyItsOwnTime() {
    assertNotStuck(11, 2, 2, 50);
    watchdog.noteUsed(800);
    assertNotStuck(2, 2, 2, 50);
    assertThat(watchdog.isStuckAfterRound(2 * SECOND, 2 * SECOND, 50)).isTrue();
  }

  @Test
  void aNodeThatHasRoomInEveryOtherRoundIsNotStuck() {
    for (int round = 0; round < 100; round++) {
      watchdog.noteUsed(800);
      assertNotStuck(2, 2, 2, 50);
    }
  }

  private void assertNotStuck(int rounds, int seconds, int collectingSeconds, long allocated) {
    for (int i = 0; i < rounds; i++) {
      assertThat(
              watchdog.isStuckAfterRound(seconds * SECOND, collectingSeconds * SECOND, allocated))
          .isFalse();
    }
  }

  /** These are the workers' collectors. Other nodes also exit at their first OutOfMemoryError. */
  @ParameterizedTest
  @ValueSource(strings = {"Serial", "Parallel"})
  void aProcessWhoseHeapStaysFullEndsAndSaysWhy(String collector) throws Exception {
    Process node =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:+Use%sGC".formatted(collector),
                "-XX:ActiveProcessorCount=2",
                "-XX:SurvivorRatio=3",
                "-XX:-UseAdaptiveSizePolicy",
                "-Xms64m",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Filler.class.getName())
            .start();
    try {
      assertThat(node.waitFor(3, TimeUnit.MINUTES)).as("it ended").isTrue();
      assertThat(new String(node.getErrorStream().readAllBytes(), UTF_8))
          .contains("the heap stays full")
          .doesNotContain("heap-watchdog");
      assertThat(node.exitValue()).isOne();
    } finally {
      node.destroyForcibly();
    }
  }

  /** Keeps the heap full to the last byte, and survives each OutOfMemoryError. */
  public static final class Filler {
    private static Object[] kept = {};

    private Filler() {}

    public static void main(String[] args) {
      FullHeapWatchdog.start(Duration.ofMillis(200));
      while (true) {
        try {
          kept = new Object[] {kept};
        } catch (OutOfMemoryError _) {
          // It tries again.
        }
      }
    }
  }
}
