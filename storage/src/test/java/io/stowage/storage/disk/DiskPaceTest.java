package io.stowage.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskPaceTest {
  private long millis;
  private final DiskPace pace = new DiskPace(() -> millis * 1_000_000);

  @Test
  void slowSyncsShowWithinThreeSecondsAndSoDoesTheRecovery() {
    syncForSeconds(2, 1, 500);
    assertThat(pace.callSeconds()).isZero();

    syncForSeconds(1, 1, 500);
    assertThat(pace.callSeconds()).isEqualTo(0.5);

    syncForSeconds(3, 1, 2);
    assertThat(pace.callSeconds()).isEqualTo(0.002);
  }

  @Test
  void theNextInAQueueIsNotCountedAsServed() {
    for (int second = 0; second < 3; second++) {
      pace.syncs().begin();
      syncForSeconds(1, 2, 1000);
    }

    assertThat(pace.callSeconds()).isEqualTo(0.5);
  }

  @Test
  void aQueueIsNotSlowness() {
    syncForSeconds(5, 50, 1000);

    assertThat(pace.callSeconds()).isEqualTo(0.02);
  }

  @Test
  void norIsASyncOfManyBytes() throws IOException {
    for (int second = 0; second < 5; second++) {
      pace.timeWrite(100 << 20, () -> {});
      syncForSeconds(1, 1, 1000);
    }

    assertThat(pace.callSeconds()).isCloseTo(0.04, within(0.005));
  }

  @Test
  void aCallThatHangsCountsHoweverManyQueueBehindIt() {
    for (int second = 0; second < 3; second++) {
      IntStream.range(0, 20).forEach(_ -> pace.syncs().begin());
      millis += 1000;
      pace.sample();
    }

    assertThat(pace.callSeconds()).isEqualTo(1);
  }

  @Test
  void slowReadsAreRememberedForAWhileAfterTheLast() throws IOException {
    for (int second = 0; second < 3; second++) {
      pace.reads().time(() -> millis += 300);
      pace.sample();
    }
    syncForSeconds(20, 1, 2);
    assertThat(pace.callSeconds()).isEqualTo(0.3);

    syncForSeconds(10, 1, 2);
    assertThat(pace.callSeconds()).isEqualTo(0.002);
  }

  private void syncForSeconds(int seconds, int together, long syncMillis) {
    for (int second = 0; second < seconds; second++) {
      IntStream.range(0, together).forEach(_ -> pace.syncs().begin());
      millis += syncMillis;
      IntStream.range(0, together).forEach(_ -> pace.syncs().end());
      pace.sample();
    }
  }
}
