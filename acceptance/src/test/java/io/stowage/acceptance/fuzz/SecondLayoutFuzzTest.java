package io.stowage.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The short run of {@code scripts/fuzz-second-layouts}. */
class SecondLayoutFuzzTest {
  private static final int JOBS = 600;

  @Test
  void secondLayoutsAndCompactionChangeNoAnswer() {
    LayoutFuzzer fuzzer = new LayoutFuzzer(LayoutFuzzer.ScenarioKind.SECOND_LAYOUTS, 3);
    fuzzer.run(0, JOBS, Math.max(2, Runtime.getRuntime().availableProcessors() / 4));

    assertThat(fuzzer.failures()).isEmpty();
    FuzzCoverageCounts coverage = fuzzer.coverage();
    assertThat(coverage.of(FuzzCoverageCounts.JOBS)).isEqualTo(JOBS);
    assertThat(
            List.of(
                FuzzCoverageCounts.LAYOUTS_READ,
                FuzzCoverageCounts.LAGGING_LAYOUTS_READ,
                FuzzCoverageCounts.OMITTED_KEYS_READ,
                FuzzCoverageCounts.LAYOUTS_READ_IN_A_CRASH,
                FuzzCoverageCounts.DELETION_VECTORS,
                FuzzCoverageCounts.TABLES_COMPACTED,
                FuzzCoverageCounts.LAYOUTS_COMPACTED))
        .as("what must have happened, in%n%s", coverage)
        .allMatch(event -> coverage.of(event) > 0);
  }

  @Test
  void storedJoinsChangeNoAnswer() {
    LayoutFuzzer fuzzer = new LayoutFuzzer(LayoutFuzzer.ScenarioKind.STORED_JOINS, 3);
    fuzzer.run(0, JOBS / 5, Math.max(2, Runtime.getRuntime().availableProcessors() / 4));

    assertThat(fuzzer.failures()).isEmpty();
    assertThat(fuzzer.coverage().of(FuzzCoverageCounts.STORED_JOINS_READ)).isPositive();
  }
}
