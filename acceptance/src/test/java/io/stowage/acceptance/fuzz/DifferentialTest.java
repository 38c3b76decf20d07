package io.stowage.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.check.Adaptation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short run of the fuzzer. For a long one: {@code scripts/fuzz FIRST_SEED JOBS}. */
class DifferentialTest {
  private static final int JOBS = 2000;

  @Test
  void randomJobsAgreeWithDuckDbAndKeepEveryPromise() {
    Fuzzer fuzzer = new Fuzzer(3);
    fuzzer.run(0, JOBS, Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    assertThat(fuzzer.failures()).isEmpty();
    Tally tally = fuzzer.tally();
    assertThat(tally.of(Tally.JOBS)).isEqualTo(JOBS);
    assertThat(tally.of(Tally.WITH_ROWS)).isGreaterThan(2L * JOBS);
    List<String> events =
        new ArrayList<>(
            List.of(
                Tally.TASKS_REPEATED,
                Tally.NEW_ATTEMPTS,
                Tally.DEPENDENT_KEYS,
                Tally.PICKED_ROWS,
                Tally.NARROWED_SCANS));
    for (Adaptation adaptation : Adaptation.values()) {
      events.add(Tally.nameOf(adaptation, false));
      events.add(Tally.nameOf(adaptation, true));
    }
    assertThat(events)
        .as("what must have happened, in%n%s", tally)
        .allMatch(event -> tally.of(event) > 0);
  }
}
