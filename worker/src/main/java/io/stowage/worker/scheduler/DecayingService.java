package io.stowage.worker.scheduler;

import java.util.HashMap;
import java.util.Map;

/** The nanoseconds that each user's tasks have run, of which earlier ones count for ever less. */
final class DecayingService {
  /** A user with less is forgotten. */
  private static final double LEAST_NANOS = FairShareOrder.MARGIN_NANOS / 100.0;

  private final Map<String, UserService> users = new HashMap<>();
  private final UserService none = new UserService();
  private final double halfLifeNanos;
  private long undecayedNanos;

  private static final class UserService {
    private double total;
    private final double[] byLevel = new double[FairShareOrder.LEVELS];
  }

  DecayingService(double halfLifeNanos) {
    this.halfLifeNanos = halfLifeNanos;
  }

  /** The user's total grows by {@code weight} times as much as that of the job's level. */
  void add(JobShare job, long nanos, int weight) {
    UserService service = users.computeIfAbsent(job.user, _ -> new UserService());
    service.total += (double) nanos * weight;
    service.byLevel[job.level] += (double) nanos;
  }

  void timePassed(long nanos) {
    undecayedNanos += nanos;
    if (undecayedNanos >= FairShareOrder.MARGIN_NANOS) {
      double kept = Math.pow(0.5, undecayedNanos / halfLifeNanos);
      undecayedNanos = 0;
      for (UserService service : users.values()) {
        service.total *= kept;
        for (int level = 0; level < service.byLevel.length; level++) {
          service.byLevel[level] *= kept;
        }
      }
      users.values().removeIf(service -> service.total < LEAST_NANOS);
    }
  }

  double ofUser(JobShare job) {
    return users.getOrDefault(job.user, none).total;
  }

  /** That of all jobs of this one's user and level. */
  double ofLevel(JobShare job) {
    return users.getOrDefault(job.user, none).byLevel[job.level];
  }
}
