package io.stowage.bench.faults.inject;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EpisodesTest {
  private static final Map<Role, Integer> NODES =
      Map.of(Role.CATALOG, 3, Role.COORDINATOR, 2, Role.WORKER, 6);

  @Test
  void theSeedDecidesTheSchedule() {
    assertThat(episodes(1)).isEqualTo(episodes(1)).isNotEqualTo(episodes(2));
  }

  @Test
  void everyKindOccursBeforeAnyRepeatsAndHitsEachOfItsRoles() {
    List<Blow> blows = episodes(3).stream().flatMap(List::stream).toList();
    assertThat(blows.stream().limit(Kind.values().length).map(Blow::kind))
        .containsExactlyInAnyOrder(Kind.values());
    for (Kind kind : Kind.values()) {
      assertThat(blows.stream().filter(blow -> blow.kind() == kind).map(Blow::role).distinct())
          .containsExactlyInAnyOrderElementsOf(kind.victims());
    }
  }

  @Test
  void faultsComeAloneAndTogetherButNeverDestroyTwoDisksOfARole() {
    List<List<Blow>> episodes = episodes(4);
    assertThat(episodes.stream().map(List::size).distinct()).containsExactlyInAnyOrder(1, 2, 3, 4);
    for (List<Blow> episode : episodes) {
      assertThat(episode.stream().filter(blow -> blow.kind().destroysData()).map(Blow::role))
          .doesNotHaveDuplicates();
      assertThat(
              episode.stream()
                  .map(
                      blow ->
                          blow.kind().onlySlowsTheNetwork()
                              ? blow.kind().name()
                              : blow.role() + " " + blow.index()))
          .doesNotHaveDuplicates();
    }
  }

  private static List<List<Blow>> episodes(long seed) {
    return Stream.generate(new Episodes(EnumSet.allOf(Kind.class), NODES, 4, seed)::next)
        .limit(300)
        .toList();
  }
}
