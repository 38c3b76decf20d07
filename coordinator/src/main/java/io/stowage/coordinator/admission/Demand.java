package io.stowage.coordinator.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many jobs each user has waiting or running at each coordinator. Every coordinator reads this
 * from the catalog and computes its own share of the cluster, so no central scheduler is needed.
 * The coordinators read it at slightly different times, so their shares may briefly not add up.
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

  /**
   * At how many coordinators a user has jobs. With n, the user gets 1/n of a fair share at each.
   */
  public int linesOf(String user) {
    return linesOfUser.getOrDefault(user, 1);
  }

  /**
   * How many of the jobs that the cluster can run at once ({@code places}) one coordinator may run.
   * This is max-min fairness: users get equal shares, what one does not need goes to the others,
   * and what nobody needs is divided equally among the coordinators.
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
