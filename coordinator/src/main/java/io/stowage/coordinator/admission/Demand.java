package io.stowage.coordinator.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The jobs that wait or run at each coordinator, by user. Every coordinator reads this from the
 * catalog and works out its own share, so they share the cluster without a scheduler. What they
 * read differs by moments, and for those moments the shares need not add up.
 */
public final class Demand {
  public static final Demand NONE = new Demand(Map.of());

  /** One user's jobs at one coordinator. */
  private record Line(String coordinator, String user, int jobs) {}

  private final List<Line> lines = new ArrayList<>();
  private final Map<String, Integer> linesOfUser = new HashMap<>();

  public Demand(Map<String, Map<String, Integer>> byCoordinator) {
    byCoordinator.forEach(
        (coordinator, users) ->
            users.forEach((user, jobs) -> lines.add(new Line(coordinator, user, jobs))));
    lines.forEach(line -> linesOfUser.merge(line.user(), 1, Integer::sum));
    lines.sort(Comparator.comparingLong(line -> (long) line.jobs() * linesOf(line.user())));
  }

  /** At how many coordinators a user has jobs. Each of those lines gets that part of a turn. */
  public int linesOf(String user) {
    return linesOfUser.getOrDefault(user, 1);
  }

  /**
   * How many of the cluster's places are due to one coordinator. Users get equally many, what one
   * does not need goes to the others, and what nobody needs is divided among the coordinators.
   */
  double placesOf(String coordinator, long places, long coordinators) {
    double left = (double) places;
    double users = linesOfUser.size();
    double own = 0;
    for (Line line : lines) {
      double weight = 1.0 / linesOf(line.user());
      double granted = Math.min(line.jobs(), left * weight / users);
      own += line.coordinator().equals(coordinator) ? granted : 0;
      left -= granted;
      users -= weight;
    }
    return own + left / coordinators;
  }
}
