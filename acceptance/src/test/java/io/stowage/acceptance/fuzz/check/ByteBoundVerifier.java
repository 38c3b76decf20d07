package io.stowage.acceptance.fuzz.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.testbed.FuzzJobOutcome;
import io.stowage.model.notation.PlanPrinter;

/** Verifies the promise that no job shuffles more bytes than its naive plan. */
public final class ByteBoundVerifier {
  private ByteBoundVerifier() {}

  /** Checks a run's own metrics against each other, under any planner. */
  public static void verify(FuzzJobOutcome outcome) {
    assertThat(shuffled(outcome))
        .as("shuffled_bytes, against its own naive_bytes")
        .isLessThanOrEqualTo(outcome.run().metrics().naiveBytes());
    if (outcome.ranWithoutFaults()) {
      assertThat(outcome.tasks().stream().mapToLong(task -> task.counters().shuffledBytes()).sum())
          .as("the bytes that workers counted, against shuffled_bytes")
          .isLessThanOrEqualTo(shuffled(outcome));
    }
  }

  /**
   * Checks that a run's {@code naive_bytes} is no more than the naive plan really moved. Both runs
   * must have the same join order.
   */
  public static void verify(FuzzJobOutcome outcome, FuzzJobOutcome naive) {
    assertThat(outcome.run().metrics().naiveBytes())
        .as(
            "naive_bytes, against what this naive plan moved:%n%s",
            PlanPrinter.tree(naive.run().plan()))
        .isLessThanOrEqualTo(shuffled(naive));
  }

  private static long shuffled(FuzzJobOutcome outcome) {
    return outcome.run().metrics().counters().shuffledBytes();
  }
}
