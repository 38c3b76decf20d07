package io.stowage.coordinator.work;

import io.stowage.catalog.job.Intent;
import java.util.List;
import java.util.Optional;

/**
 * A statement that has been planned against one state of the catalog.
 *
 * @param footprint the memory that it is expected to use at each worker
 */
public record Work(Intent intent, long footprint, Body body) {
  /** A statement that is planned only as it runs, and so has no memory estimate. */
  Work(Intent intent, Body body) {
    this(intent, 0, body);
  }

  /** What runs once Begin has verified the plan's assumptions. It publishes nothing itself. */
  public interface Body {
    Harvest run(Site site) throws InterruptedException;
  }

  /** A statement that reads no table, and whose result is known already. */
  static Work settled(Optional<String> target, Harvest harvest) {
    return new Work(new Intent(List.of(), target), 0, _ -> harvest);
  }
}
