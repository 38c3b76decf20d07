package io.stowage.acceptance.fuzz.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.testbed.Outcome;
import io.stowage.model.notation.Notation;

/** The promise that no job moves more than its naive plan. */
public final class ByteBound {
  private ByteBound() {}

  /** What a run must show by itself, under any planner. */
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

  /** What a run with the naive plan's join order must show against that plan, as measured. */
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
