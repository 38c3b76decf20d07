package io.stowage.coordinator.work;

import io.stowage.catalog.job.Intent;
import java.util.List;
import java.util.Optional;

/** A statement, planned against one state of the catalog. */
public record Work(Intent intent, Body body) {
  /** What is done once the intent has been verified. It publishes nothing itself. */
  public interface Body {
    Harvest run(Site site) throws InterruptedException;
  }

  /** Work that reads no table, and whose result is known already. */
  static Work settled(Optional<String> target, Harvest harvest) {
    return new Work(new Intent(List.of(), target), _ -> harvest);
  }
}
