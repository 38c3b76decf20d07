package io.stowage.bench.controlplane;

import java.time.Duration;

/**
 * How long a stand-in takes to answer.
 *
 * @param nanosPerRow on one core
 * @param roundTrip added to each call that runs tasks
 */
record StubPace(int cores, double nanosPerRow, Duration roundTrip) {
  static final StubPace AT_ONCE = new StubPace(1, 0, Duration.ZERO);

  StubPace slowedBy(double factor) {
    return new StubPace(cores, nanosPerRow * factor, roundTrip);
  }
}
