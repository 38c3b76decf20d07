package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterJobCountsTest {
  private static void assertShares(Map<String, Map<String, Integer>> jobs, double... ofAandB) {
    ClusterJobCounts demand = new ClusterJobCounts(jobs);
    assertThat(
            new double[] {demand.runningJobsDueTo("A", 12, 2), demand.runningJobsDueTo("B", 12, 2)})
        .containsExactly(ofAandB, within(1e-9));
  }

  @Test
  void unusedCapacityIsDividedEqually() {
    assertShares(Map.of(), 6, 6);
    assertShares(Map.of("A", Map.of("ann", 4)), 8, 4);
  }

  @Test
  void anIdleCoordinatorLendsAllItsCapacity() {
    assertShares(Map.of("A", Map.of("ann", 100)), 12, 0);
  }

  @Test
  void usersGetEqualSharesWhereverTheyAre() {
    assertShares(Map.of("A", Map.of("ann", 900), "B", Map.of("bob", 50, "cy", 50)), 4, 8);
    assertShares(Map.of("A", Map.of("ann", 900), "B", Map.of("bob", 50, "cy", 2)), 5, 7);
  }

  @Test
  void aUserGainsNothingByUsingEveryCoordinator() {
    assertShares(Map.of("A", Map.of("ann", 50), "B", Map.of("ann", 50, "bob", 50)), 3, 9);
  }
}
