package io.stowage.coordinator.maintenance;

import java.util.List;

/** Finds one kind of maintenance work, such as tables to compact or second layouts to build. */
public interface MaintenanceJobGenerator {
  /**
   * The jobs that are worth running now, which are started in this order. It is called again when
   * they have ended, or after a short pause if there were none. A job may be skipped or fail, and
   * the work may pass to another coordinator, so each call must start from the catalog's current
   * state.
   */
  List<MaintenanceJob> plan();

  /** How many of the planned jobs may run side by side. */
  default int jobsAtOnce() {
    return 1;
  }
}
