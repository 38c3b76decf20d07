package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void backupsNewWorkersAndDrainsLeaveEveryFileOnTwoMachines(long seed) {
    assertThat(SimulationRunner.runMaintenance(seed).violation()).isEmpty();
  }
}
