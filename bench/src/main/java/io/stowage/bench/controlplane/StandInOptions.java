package io.stowage.bench.controlplane;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options that describe a fleet of stand-in workers. */
final class StandInOptions {
  @Option(names = "--workers", paramLabel = "N", description = "Stand-ins, four on each machine.")
  int workers = 600;

  @Option(names = "--cores", paramLabel = "N", description = "Tasks that each runs at a time.")
  int cores = StubPace.AT_ONCE.cores();

  @Option(names = "--row-nanos", paramLabel = "N", description = "What a task takes for each row.")
  double nanosPerRow = StubPace.AT_ONCE.nanosPerRow();

  @Option(
      names = "--round-trip-ms",
      paramLabel = "N",
      description = "Added to each call that runs tasks.")
  int roundTripMillis = 0;

  @Option(names = "--slow", paramLabel = "N", description = "Stand-ins that are slower.")
  int slow = 0;

  @Option(names = "--slowdown", paramLabel = "FACTOR", description = "How much slower those are.")
  double slowdown = 3;

  StubPace usualPace() {
    return new StubPace(cores, nanosPerRow, Duration.ofMillis(roundTripMillis));
  }

  List<StubPace> paces() {
    StubPace usual = usualPace();
    return IntStream.range(0, workers)
        .mapToObj(index -> (long) index * slow % workers < slow ? usual.slowedBy(slowdown) : usual)
        .toList();
  }
}
