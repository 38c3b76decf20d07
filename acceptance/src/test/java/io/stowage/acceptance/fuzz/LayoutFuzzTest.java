package io.stowage.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.check.PlanAdaptationKind;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.optimizer.transform.rules.TransformationRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short run of the fuzzer. For a long one: {@code scripts/fuzz FIRST_SEED JOBS}. */
class LayoutFuzzTest {
  private static final int JOBS = 2000;

  @Test
  void randomJobsAgreeWithDuckDbAndKeepEveryPromise() {
    LayoutFuzzer fuzzer = new LayoutFuzzer(LayoutFuzzer.ScenarioKind.SINGLE_LAYOUTS, 3);
    fuzzer.run(0, JOBS, Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    assertThat(fuzzer.failures()).isEmpty();
    FuzzCoverageCounts coverage = fuzzer.coverage();
    assertThat(coverage.of(FuzzCoverageCounts.JOBS)).isEqualTo(JOBS);
    assertThat(coverage.of(FuzzCoverageCounts.WITH_ROWS)).isGreaterThan(2L * JOBS);
    List<String> events =
        new ArrayList<>(
            List.of(
                FuzzCoverageCounts.TASKS_REPEATED,
                FuzzCoverageCounts.NEW_ATTEMPTS,
                FuzzCoverageCounts.DEPENDENT_KEYS,
                FuzzCoverageCounts.PICKED_ROWS,
                FuzzCoverageCounts.FOLDS_WITH_EXTREMES,
                FuzzCoverageCounts.FOLDS_WITH_COUNTS,
                FuzzCoverageCounts.FULL_JOINS_ROUTED,
                FuzzCoverageCounts.FULL_JOINS_SORTED,
                FuzzCoverageCounts.GAVE_WAY,
                FuzzCoverageCounts.KEYS_SENT_FIRST,
                FuzzCoverageCounts.NARROWED_SCANS));
    for (PlanAdaptationKind adaptation : PlanAdaptationKind.values()) {
      events.add(FuzzCoverageCounts.nameOf(adaptation, false));
      events.add(FuzzCoverageCounts.nameOf(adaptation, true));
    }
    for (SpreadWindow.Step step : SpreadWindow.Step.values()) {
      events.add(FuzzCoverageCounts.nameOf(step));
    }
    TransformationRules.ALL.forEach(
        rule -> events.add(FuzzCoverageCounts.transformedBy(rule.name())));
    assertThat(events)
        .as("what must have happened, in%n%s", coverage)
        .allMatch(event -> coverage.of(event) > 0);
  }

  @Test
  void copiesThatHoldersComputeKeepEveryPromise() {
    LayoutFuzzer fuzzer = new LayoutFuzzer(LayoutFuzzer.ScenarioKind.SINGLE_LAYOUTS, 3);
    fuzzer.run(LayoutFuzzScenario.SEEDS_PER_COPY_MODE, JOBS / 10, 2);

    assertThat(fuzzer.failures()).isEmpty();
    assertThat(fuzzer.coverage().of(FuzzCoverageCounts.COMPUTED_COPIES)).isPositive();
    assertThat(fuzzer.coverage().of(FuzzCoverageCounts.TASKS_REPEATED)).isPositive();
  }

  @Test
  void largeOrderedTablesKeepTheirOrderThroughDeletionsAndCompactions() {
    LayoutFuzzer fuzzer = new LayoutFuzzer(LayoutFuzzer.ScenarioKind.ORDERED_TABLES, 3);
    fuzzer.run(0, 6 * LayoutFuzzScenario.JOBS, 2);

    assertThat(fuzzer.failures()).isEmpty();
    assertThat(fuzzer.coverage().of(OrderedTableFuzzScenario.SEVERAL_FILES)).isPositive();
    assertThat(fuzzer.coverage().of(FuzzCoverageCounts.TABLES_COMPACTED)).isPositive();
  }
}
