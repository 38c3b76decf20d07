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
public final class ClusterJobCounts {
  public static final ClusterJobCounts NONE = new ClusterJobCounts(Map.of());

  /** One user's jobs at one coordinator. */
  private record UserJobs(String coordinator, String user, int jobs) {}

  private final List<UserJobs> lines = new ArrayList<>();
  private final Map<String, Integer> coordinatorsByUser = new HashMap<>();

  public ClusterJobCounts(Map<String, Map<String, Integer>> byCoordinator) {
    byCoordinator.forEach(
        (coordinator, users) ->
            users.forEach((user, jobs) -> lines.add(new UserJobs(coordinator, user, jobs))));
    lines.forEach(userQueue -> coordinatorsByUser.merge(userQueue.user(), 1, Integer::sum));
    lines.sort(
        Comparator.comparingLong(
            userQueue -> (long) userQueue.jobs() * coordinatorsUsedBy(userQueue.user())));
  }

  /**
   * At how many coordinators a user has jobs. With n, the user gets 1/n of a fair share at each.
   */
  public int coordinatorsUsedBy(String user) {
    return coordinatorsByUser.getOrDefault(user, 1);
  }

  /**
   * How many of the jobs that the cluster can run at once ({@code places}) one coordinator may run.
   * This is max-min fairness: users get equal shares, what one does not need goes to the others,
   * and what nobody needs is divided equally among the coordinators.
   */
  double runningJobsDueTo(String coordinator, long places, long coordinators) {
    double left = (double) places;
    double users = coordinatorsByUser.size();
    double own = 0;
    for (UserJobs userQueue : lines) {
      double weight = 1.0 / coordinatorsUsedBy(userQueue.user());
      double granted = Math.min(userQueue.jobs(), left * weight / users);
      own += userQueue.coordinator().equals(coordinator) ? granted : 0;
      left -= granted;
      users -= weight;
    }
    return own + left / coordinators;
  }
}
