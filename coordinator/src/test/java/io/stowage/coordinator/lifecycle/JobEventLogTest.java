package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JobEventLogTest {
  private final AtomicLong nanos = new AtomicLong();
  private final List<String> lines = new ArrayList<>();
  private final JobEventLog log = new JobEventLog(nanos::get, lines::add);

  @Test
  void aFloodIsCountedAndAnEventStaysOnOneLine() {
    for (int job = 1; job <= 25; job++) {
      log.write(OptionalLong.of(job), "ann", "is refused");
    }
    nanos.addAndGet(1_000_000_000);
    log.write(OptionalLong.of(26), "ann", "is failed: x\nINFO job 1 is done");

    assertThat(lines)
        .hasSize(21)
        .startsWith("job 1 of ann is refused")
        .endsWith(
            "job 26 of ann is failed: x INFO job 1 is done (5 earlier events were not logged; see system.jobs)");
  }
}
