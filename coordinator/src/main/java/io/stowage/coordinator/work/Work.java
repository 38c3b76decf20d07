package io.stowage.coordinator.work;

import io.stowage.catalog.job.Intent;
import java.util.List;
import java.util.Optional;

/**
 * A statement, planned against one state of the catalog.
 *
 * @param footprint the memory that it is expected to fill at each worker
 */
public record Work(Intent intent, long footprint, Body body) {
  /** Work that is planned only as it runs, and so cannot be weighed. */
  Work(Intent intent, Body body) {
    this(intent, 0, body);
  }

  /** What is done once the intent has been verified. It publishes nothing itself. */
  public interface Body {
    Harvest run(Site site) throws InterruptedException;
  }

  /** Work that reads no table, and whose result is known already. */
  static Work settled(Optional<String> target, Harvest harvest) {
    return new Work(new Intent(List.of(), target), 0, _ -> harvest);
  }
}
