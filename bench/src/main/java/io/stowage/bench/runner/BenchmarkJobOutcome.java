package io.stowage.bench.runner;

import io.stowage.bench.systems.ReportedJobCosts;
import org.jspecify.annotations.Nullable;

/**
 * The time, the costs and the correctness of one benchmark job.
 *
 * @param startMs when it was submitted, from the start of the night
 * @param problem why it is not right
 */
public record BenchmarkJobOutcome(
    String job,
    String template,
    String group,
    double startMs,
    double elapsedMs,
    Verdict verdict,
    @Nullable String problem,
    ReportedJobCosts costs) {
  public enum Verdict {
    RIGHT,
    WRONG,
    FAILED
  }
}
