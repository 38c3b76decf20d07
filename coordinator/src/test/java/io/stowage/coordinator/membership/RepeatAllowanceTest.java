package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RepeatAllowanceTest {
  private static final WorkerId WORKER = new WorkerId("w0");

  @Test
  void repeatsNeverExceedTheirShareOfWhatWasSent() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      RepeatAllowance allowance = new RepeatAllowance();
      int workers = 1 + random.nextInt(1000);
      long sent = 0;
      long repeated = 0;
      for (int step = 0; step < 1000; step++) {
        long bytes = random.nextLong(2L << random.nextInt(28));
        if (random.nextBoolean()) {
          allowance.earn(bytes, workers);
          sent += bytes;
        } else if (allowance.affords(bytes)) {
          allowance.spend(bytes);
          repeated += bytes;
        }
        assertThat((double) repeated).isLessThanOrEqualTo(RepeatAllowance.SHARE * sent);
      }
      assertThat(repeated).as("seed %d", seed).isPositive();
    }
  }

  @Test
  void onlySlowLinksEarnAndTheyStaySlowWhileNothingWaitsForThem() {
    WorkerLoadMonitor monitor = new WorkerLoadMonitor();
    monitor.report(WORKER, afterSending(0, false));
    monitor.report(WORKER, afterSending(1_000_000_000, false));
    assertThat(monitor.hasSlowLinks(WORKER)).isFalse();
    assertThat(monitor.affordsRepeat(1)).isFalse();

    monitor.report(WORKER, afterSending(1_100_000_000, true));
    assertThat(monitor.hasSlowLinks(WORKER)).isFalse();
    monitor.report(new WorkerId("w1"), afterSending(0, true));
    assertThat(monitor.networkMayDelay(WORKER)).isFalse();
    assertThat(monitor.hasSlowLinks(WORKER)).isTrue();
    assertThat(monitor.affordsRepeat(100_000)).isTrue();
    assertThat(monitor.affordsRepeat(1_000_000)).isFalse();
  }

  private static WorkerLoad afterSending(long bytes, boolean isSlow) {
    return new WorkerLoad(
        new NetworkLinkLoad(0, isSlow),
        1,
        true,
        false,
        List.of(),
        new WorkerActivity(1, bytes, List.of(), 0));
  }
}
