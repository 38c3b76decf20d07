package io.stowage.coordinator.repair;

import com.google.common.collect.Maps;
import io.stowage.catalog.placement.CopyRoute;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the routes on which copies have failed, so that repair takes others for a while. A
 * route that fails again when it is next tried is avoided for twice as long. For one thread.
 */
final class FailedRouteTracker {
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(30);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(2);

  private record Failure(Duration pause, Duration until) {}

  private final Map<CopyRoute, Failure> failures = new HashMap<>();

  void failed(CopyRoute route, Duration now) {
    Failure last = failures.get(route);
    if (last == null || last.until().compareTo(now) <= 0) {
      Duration pause =
          last == null
              ? FIRST_PAUSE
              : Collections.min(List.of(last.pause().multipliedBy(2), LONGEST_PAUSE));
      failures.put(route, new Failure(pause, now.plus(pause)));
    }
  }

  void worked(CopyRoute route) {
    failures.remove(route);
  }

  Set<CopyRoute> avoidedAt(Duration now) {
    failures.values().removeIf(failure -> failure.until().plus(LONGEST_PAUSE).compareTo(now) < 0);
    return Set.copyOf(
        Maps.filterValues(failures, last -> last.until().compareTo(now) > 0).keySet());
  }
}
