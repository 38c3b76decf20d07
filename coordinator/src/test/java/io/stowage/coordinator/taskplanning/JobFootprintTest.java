package io.stowage.coordinator.taskplanning;

import static io.stowage.coordinator.taskplanning.PlanningFleet.BRIEF;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.table.WorkerId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class JobFootprintTest {
  private static final double SMALL = BRIEF;
  private static final double LARGE = 1e6 * BRIEF;
  private static final int ATTEMPTS = 400;

  /** The invariant: whatever the cluster's size, the workers are bounded by the work. */
  @Property(tries = 100)
  void aJobMeetsAsManyWorkersAsItsWorkDeserves(
      @ForAll @IntRange(min = 3, max = 400) int workers,
      @ForAll @IntRange(min = 1, max = 8) int cores,
      @ForAll @IntRange(min = 1, max = 20) int briefTimes,
      @ForAll @IntRange(min = 1, max = 300) int tasks,
      @ForAll long attempt) {
    var fleet = new PlanningFleet(workers, cores);
    fleet.usualQueue = Math.floorMod(attempt, 4);
    JobFootprint footprint = fleet.footprint(briefTimes * BRIEF, attempt);
    Set<WorkerId> met = new HashSet<>();

    for (int stage = 0; stage < 5; stage++) {
      List<WorkerId> chosen = footprint.anywhere(tasks, briefTimes * BRIEF / (1 + stage % 2));
      chosen.forEach(footprint::markUsed);
      met.addAll(chosen);
      assertThat(chosen).hasSize(tasks);
    }

    assertThat(met).hasSize(Math.min(Math.min(workers, tasks), briefTimes));
  }

  @Test
  void onlyTheCrowdedWorkersOfANarrowStageGetHelpersAndOnlyOnFreeLinks() {
    var fleet = new PlanningFleet(40, 1);
    List<WorkerId> stage = List.of(fleet.worker(0), fleet.worker(1), fleet.worker(2));
    fleet.queues.put(stage.get(0), 3.0);
    fleet.queues.put(stage.get(1), 3.0);
    fleet.queues.put(stage.get(2), 1.0);

    Map<WorkerId, WorkerId> helpers = fleet.footprint(SMALL, 1).helpersFor(stage);

    assertThat(helpers).containsOnlyKeys(stage.subList(0, 2));
    assertThat(helpers.values()).doesNotHaveDuplicates().doesNotContainAnyElementsOf(stage);
    fleet.hasFullLinks = true;
    assertThat(fleet.footprint(SMALL, 1).helpersFor(stage)).isEmpty();
    fleet.hasFullLinks = false;
    fleet.usualQueue = 2;
    assertThat(fleet.footprint(SMALL, 1).helpersFor(stage)).isEmpty();
  }

  @Property(tries = 100)
  void aSliceIsLedByAQuickHolderIfItHasOne(
      @ForAll @IntRange(min = 3, max = 60) int workers,
      @ForAll @IntRange(min = 1, max = 4) int cores,
      @ForAll @IntRange(max = 14) int workBits,
      @ForAll long seed) {
    var fleet = new PlanningFleet(workers, cores);
    var random = new Random(seed);
    for (int i = 0; i < workers; i++) {
      fleet.speeds.put(fleet.worker(i), random.nextDouble(0.3, 1.5));
      fleet.queues.put(fleet.worker(i), random.nextDouble(4));
      if (random.nextInt(4) == 0) {
        (random.nextBoolean() ? fleet.lagging : fleet.dead).add(fleet.worker(i));
      }
    }
    JobFootprint footprint = fleet.footprint(BRIEF * (1 << workBits) / 8, seed);

    List<Copyset> led = footprint.leadersOf(ColocationGroup.CLUSTER);

    for (int home = 0; home < led.size(); home++) {
      List<WorkerId> members = fleet.placement.homes().get(home).members();
      assertThat(led.get(home).members()).containsExactlyInAnyOrderElementsOf(members);
      assertThat(footprint.isQuick(led.get(home).first()))
          .isEqualTo(members.stream().anyMatch(footprint::isQuick));
    }
    assertThat(footprint.anywhere(50, LARGE)).allMatch(footprint::isQuick);
  }

  @Test
  void smallJobsEachUseFewHoldersAndTogetherAll() {
    var fleet = new PlanningFleet(8, 4);

    assertThat(IntStream.range(0, ATTEMPTS))
        .allMatch(attempt -> Set.copyOf(leaders(fleet, SMALL, attempt)).size() <= 4);
    Multiset<WorkerId> slices = slicesLed(fleet, SMALL);
    assertThat(slices.elementSet()).hasSize(8);
    assertThat(most(slices)).isLessThan(ATTEMPTS * 4 * 3 / 2);
  }

  @Test
  void aLargeJobAndOneOnFullLinksUseEveryFirstHolder() {
    var fleet = new PlanningFleet(100, 2);
    fleet.usualQueue = 3;
    List<WorkerId> first = fleet.placement.homes().stream().map(Copyset::first).toList();

    assertThat(leaders(fleet, LARGE, 7)).isEqualTo(first);
    fleet.hasFullLinks = true;
    assertThat(leaders(fleet, SMALL, 7)).isEqualTo(first);
  }

  @Test
  void aJobThatTurnsOutLargeSpreads() {
    JobFootprint footprint = new PlanningFleet(8, 4).footprint(SMALL, 1);
    footprint.leadersOf(ColocationGroup.CLUSTER);

    footprint.learn(LARGE);

    assertThat(footprint.leadersOf(ColocationGroup.CLUSTER).stream().map(Copyset::first).distinct())
        .hasSize(8);
  }

  @Test
  void aDeadWorkersShareIsSpreadOverManyOthers() {
    var fleet = new PlanningFleet(100, 1);
    fleet.dead.add(fleet.worker(42));

    assertThat(slicesLed(fleet, LARGE)).doesNotContain(fleet.worker(42));
    assertThat(most(slicesLed(fleet, LARGE))).isLessThan(ATTEMPTS * 112 / 100);

    fleet.placement =
        fleet.placement.adjustedTo(
            fleet.specs.stream().filter(it -> !fleet.dead.contains(it.id())).toList());
    assertThat(most(slicesLed(fleet, LARGE))).isLessThan(ATTEMPTS * 112 / 100);
  }

  @Test
  void workIsSpreadOverMachinesAndNotOnlyOverWorkers() {
    var fleet =
        new PlanningFleet(
            1, IntStream.range(0, 600).mapToObj(i -> "m%03d-%d".formatted(i / 3, i % 3)).toList());
    var group = new ColocationGroup(1, new Random(1).ints(128).boxed().toList());
    Function<Stream<WorkerId>, Integer> mostOnOneMachine =
        workers -> most(HashMultiset.create(workers.map(it -> it.name().substring(0, 4)).toList()));

    assertThat(mostOnOneMachine.apply(fleet.placement.homesOf(group).stream().map(Copyset::first)))
        .isGreaterThan(2);
    assertThat(
            mostOnOneMachine.apply(
                fleet.footprint(LARGE, 1).leadersOf(group).stream().map(Copyset::first)))
        .isLessThanOrEqualTo(2);
    assertThat(
            fleet.footprint(LARGE, 1).leadersOf(group).stream()
                .map(it -> it.first().name().substring(0, 4))
                .distinct())
        .hasSizeGreaterThan(112);
    assertThat(mostOnOneMachine.apply(fleet.footprint(LARGE, 1).anywhere(200, LARGE).stream()))
        .isEqualTo(1);
    assertThat(leaders(fleet, LARGE, 1))
        .isEqualTo(fleet.placement.homes().stream().map(Copyset::first).toList());
  }

  @Test
  void aSlowWorkerGetsLess() {
    var fleet = new PlanningFleet(10, 8);
    fleet.speeds.put(fleet.worker(3), 0.5);

    Multiset<WorkerId> slices = HashMultiset.create(leaders(fleet, LARGE, 1));
    Multiset<WorkerId> tasks = HashMultiset.create(fleet.footprint(LARGE, 1).anywhere(95, LARGE));

    assertThat(slices.count(fleet.worker(3))).isEqualTo(4);
    assertThat(most(slices)).isEqualTo(9);
    assertThat(tasks.count(fleet.worker(3))).isEqualTo(5);
  }

  @Test
  void theLongerAWorkersQueueTheFewerJobsUseIt() {
    var fleet = new PlanningFleet(100, 1);
    WorkerId busy = fleet.worker(0);
    fleet.usualQueue = 1;

    fleet.queues.put(busy, 2.0);
    assertThat(slicesLed(fleet, LARGE).count(busy)).isEqualTo(ATTEMPTS);
    fleet.queues.put(busy, 5.0);
    assertThat(slicesLed(fleet, LARGE).count(busy)).isZero();
    assertThat(slicesLed(fleet, SMALL).count(busy)).isLessThan(ATTEMPTS / 10);
  }

  @Test
  void aBusyNarrowGroupUsesAllItsMembers() {
    var fleet = new PlanningFleet(200, 1);
    var group = new ColocationGroup(1, List.of(0, 1 << 29, 1 << 30, 3 << 29));
    List<Copyset> homes = fleet.placement.homesOf(group);
    assertThat(fleet.footprint(LARGE, 0).leadersOf(group)).isEqualTo(homes);

    homes.forEach(home -> fleet.queues.put(home.first(), 0.8));

    assertThat(
            IntStream.range(0, ATTEMPTS)
                .boxed()
                .flatMap(attempt -> fleet.footprint(LARGE, attempt).leadersOf(group).stream())
                .map(Copyset::first)
                .distinct())
        .hasSize(12);
  }

  private static List<WorkerId> leaders(PlanningFleet fleet, double work, long attempt) {
    return fleet.footprint(work, attempt).leadersOf(ColocationGroup.CLUSTER).stream()
        .map(Copyset::first)
        .toList();
  }

  private static Multiset<WorkerId> slicesLed(PlanningFleet fleet, double work) {
    Multiset<WorkerId> slices = HashMultiset.create();
    IntStream.range(0, ATTEMPTS).forEach(attempt -> slices.addAll(leaders(fleet, work, attempt)));
    return slices;
  }

  private static int most(Multiset<?> counts) {
    return counts.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow();
  }
}
