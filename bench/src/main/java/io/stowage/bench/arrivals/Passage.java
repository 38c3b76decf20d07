package io.stowage.bench.arrivals;

import io.stowage.bench.night.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One job's way through the night, in seconds from its start.
 *
 * @param sent later than {@code arrived} if its inputs were not published yet
 * @param problem why it was not published, or not right
 */
record Passage(
    String job,
    double arrived,
    double sent,
    double ended,
    Outcome.Verdict verdict,
    @Nullable String problem) {
  double seconds() {
    return ended - sent;
  }
}
