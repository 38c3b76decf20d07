package io.stowage.bench.arrivals;

import io.stowage.bench.runner.BenchmarkJobOutcome;
import org.jspecify.annotations.Nullable;

/**
 * When one job arrived, was sent and ended, in seconds from the start of the night, and whether its
 * answer was right.
 *
 * @param job the table that it wrote
 * @param size that of its set of tables
 * @param sent later than {@code arrived} if its inputs were not published yet
 * @param problem why it was not published, or not right
 */
record JobArrivalOutcome(
    String job,
    String size,
    int user,
    double arrived,
    double sent,
    double ended,
    BenchmarkJobOutcome.Verdict verdict,
    @Nullable String problem) {
  static JobArrivalOutcome of(
      ArrivalTimetable.Arrival arrival,
      double sent,
      double ended,
      BenchmarkJobOutcome.Verdict verdict,
      @Nullable String problem) {
    return new JobArrivalOutcome(
        arrival.output(),
        arrival.set().size(),
        arrival.user(),
        arrival.second(),
        sent,
        ended,
        verdict,
        problem);
  }

  double seconds() {
    return ended - sent;
  }
}
