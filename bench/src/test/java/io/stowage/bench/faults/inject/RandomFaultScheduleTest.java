package io.stowage.bench.faults.inject;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RandomFaultScheduleTest {
  private static final Map<FaultTargetRole, Integer> NODES =
      Map.of(FaultTargetRole.CATALOG, 3, FaultTargetRole.COORDINATOR, 2, FaultTargetRole.WORKER, 6);

  @Test
  void theSeedDecidesTheSchedule() {
    assertThat(episodes(1)).isEqualTo(episodes(1)).isNotEqualTo(episodes(2));
  }

  @Test
  void everyKindOccursBeforeAnyRepeatsAndHitsEachOfItsRoles() {
    List<PlannedFault> faults = episodes(3).stream().flatMap(List::stream).toList();
    assertThat(faults.stream().limit(InjectedFaultKind.values().length).map(PlannedFault::kind))
        .containsExactlyInAnyOrder(InjectedFaultKind.values());
    for (InjectedFaultKind kind : InjectedFaultKind.values()) {
      assertThat(
              faults.stream()
                  .filter(fault -> fault.kind() == kind)
                  .map(PlannedFault::role)
                  .distinct())
          .containsExactlyInAnyOrderElementsOf(kind.targetRoles());
    }
  }

  @Test
  void faultsComeAloneAndTogetherButNeverDestroyTwoDisksOfARole() {
    List<List<PlannedFault>> episodes = episodes(4);
    assertThat(episodes.stream().map(List::size).distinct()).containsExactlyInAnyOrder(1, 2, 3, 4);
    for (List<PlannedFault> episode : episodes) {
      assertThat(
              episode.stream().filter(fault -> fault.kind().destroysData()).map(PlannedFault::role))
          .doesNotHaveDuplicates();
      assertThat(
              episode.stream()
                  .map(
                      fault ->
                          fault.kind().onlySlowsTheNetwork()
                              ? fault.kind().name()
                              : fault.role() + " " + fault.index()))
          .doesNotHaveDuplicates();
    }
  }

  private static List<List<PlannedFault>> episodes(long seed) {
    return Stream.generate(
            new RandomFaultSchedule(EnumSet.allOf(InjectedFaultKind.class), NODES, 4, seed)::next)
        .limit(300)
        .toList();
  }
}
