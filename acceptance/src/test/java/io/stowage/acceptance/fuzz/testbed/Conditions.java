package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.run.Limits;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Tables;
import io.stowage.optimizer.Settings;
import java.util.Map;
import java.util.Optional;

/**
 * All that a run depends on besides its query.
 *
 * @param pinned the tables as the job is told that they are
 */
public record Conditions(
    Map<String, Manifest> pinned, Settings settings, Limits limits, Optional<Crash> crash) {

  public static Conditions calm(Map<String, Manifest> pinned) {
    return new Conditions(pinned, Settings.DEFAULT, Limits.of(1 << 30), Optional.empty());
  }

  public Tables tables() {
    return Tables.of(pinned.values().stream().map(Manifest::table).toList());
  }

  public Conditions with(Settings other, Optional<Crash> otherCrash) {
    return new Conditions(pinned, other, limits, otherCrash);
  }
}
