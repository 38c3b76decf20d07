package io.stowage.acceptance.fuzz.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.testbed.Outcome;
import io.stowage.model.notation.Notation;

/** Verifies the promise that no job shuffles more bytes than its naive plan. */
public final class ByteBound {
  private ByteBound() {}

  /** Checks a run's own metrics against each other, under any planner. */
  public static void verify(Outcome outcome) {
    assertThat(shuffled(outcome))
        .as("shuffled_bytes, against its own naive_bytes")
        .isLessThanOrEqualTo(outcome.run().figures().naiveBytes());
    if (outcome.wasCalm()) {
      assertThat(outcome.work().stream().mapToLong(work -> work.counters().shuffledBytes()).sum())
          .as("the bytes that workers counted, against shuffled_bytes")
          .isLessThanOrEqualTo(shuffled(outcome));
    }
  }

  /**
   * Checks that a run's {@code naive_bytes} is no more than the naive plan really moved. Both runs
   * must have the same join order.
   */
  public static void verify(Outcome outcome, Outcome naive) {
    assertThat(outcome.run().figures().naiveBytes())
        .as(
            "naive_bytes, against what this naive plan moved:%n%s",
            Notation.tree(naive.run().plan()))
        .isLessThanOrEqualTo(shuffled(naive));
  }

  private static long shuffled(Outcome outcome) {
    return outcome.run().figures().counters().shuffledBytes();
  }
}
