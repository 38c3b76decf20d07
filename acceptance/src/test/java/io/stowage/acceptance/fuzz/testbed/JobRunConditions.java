package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.OptimizerSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Everything that a run of a job depends on, besides its query.
 *
 * @param pinned the manifests that the job is given, whose estimates may be wrong on purpose
 */
public record JobRunConditions(
    Map<String, TableManifest> pinned,
    OptimizerSettings settings,
    AdaptiveThresholds limits,
    Optional<InjectedWorkerCrash> crash) {
  /** Re-planning must not end by the clock, or a seed would not repeat. */
  public static final Duration NO_TIME_LIMIT = Duration.ofHours(1);

  public static JobRunConditions withoutFaults(Map<String, TableManifest> pinned) {
    return new JobRunConditions(
        pinned,
        OptimizerSettings.DEFAULT,
        new AdaptiveThresholds(
            1 << 19, AdaptiveThresholds.REPLICATED_BYTES, 1 << 30, 64, NO_TIME_LIMIT),
        Optional.empty());
  }

  public TableLookup tables() {
    return TableLookup.of(pinned.values().stream().map(TableManifest::table).toList());
  }

  public JobRunConditions with(OptimizerSettings other, Optional<InjectedWorkerCrash> otherCrash) {
    return new JobRunConditions(pinned, other, limits, otherCrash);
  }
}
