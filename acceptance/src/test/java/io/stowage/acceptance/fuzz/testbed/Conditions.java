package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.run.Limits;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Tables;
import io.stowage.optimizer.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Everything that a run of a job depends on, besides its query.
 *
 * @param pinned the manifests that the job is given, whose estimates may be wrong on purpose
 */
public record Conditions(
    Map<String, Manifest> pinned, Settings settings, Limits limits, Optional<Crash> crash) {
  /** Re-planning must not end by the clock, or a seed would not repeat. */
  public static final Duration NO_TIME_LIMIT = Duration.ofHours(1);

  public static Conditions calm(Map<String, Manifest> pinned) {
    return new Conditions(
        pinned,
        Settings.DEFAULT,
        new Limits(1 << 19, Limits.REPLICATED_BYTES, 1 << 30, 64, NO_TIME_LIMIT),
        Optional.empty());
  }

  public Tables tables() {
    return Tables.of(pinned.values().stream().map(Manifest::table).toList());
  }

  public Conditions with(Settings other, Optional<Crash> otherCrash) {
    return new Conditions(pinned, other, limits, otherCrash);
  }
}
