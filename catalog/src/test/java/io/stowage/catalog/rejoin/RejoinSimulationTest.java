package io.stowage.catalog.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs 300 seeds, or as many as {@code -Dseeds} says. */
class RejoinSimulationTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);

  @Test
  void nothingCommittedIsLostAndTheGroupAlwaysRecovers() {
    assertThat(violations(RejoinProtocol.ROUNDS, false, SEEDS)).isEmpty();
  }

  @Test
  void thatHoldsTooIfMembersExcludeThoseThatSeemAbsent() {
    assertThat(violations(RejoinProtocol.ROUNDS, true, SEEDS)).isEmpty();
    List<RejoinSimulation> runs =
        LongStream.range(0, 20)
            .mapToObj(seed -> new RejoinSimulation(seed, RejoinProtocol.ROUNDS, true))
            .toList();
    runs.forEach(RejoinSimulation::run);
    assertThat(runs)
        .filteredOn(run -> run.rejoinsDuringExclusions > 0)
        .extracting(run -> run.size)
        .contains(3, 5);
  }

  @Test
  void andIfWitnessesNeverLearnWhatTheyHaveMissed() {
    assertThat(
            violations(
                seed -> new RejoinSimulation(seed, RejoinProtocol.ROUNDS, true).withCleanCuts(),
                SEEDS))
        .isEmpty();
  }

  @Test
  void everyKindOfFaultFires() {
    List<RejoinSimulation> runs =
        LongStream.range(0, 20)
            .mapToObj(seed -> new RejoinSimulation(seed, RejoinProtocol.ROUNDS))
            .toList();
    runs.forEach(RejoinSimulation::run);
    assertThat(runs)
        .anyMatch(run -> run.oldDisks > 0 && run.emptyDisks > 0 && run.logTransfers > 0);
  }

  @Test
  void catchesPlainRaft() {
    assertThat(violations(List.of(), false, 100)).containsKey("a leader lacks a committed entry");
  }

  /** The seeds that broke each promise. */
  private static Map<String, List<Long>> violations(
      List<RejoinRequest.Step> rounds, boolean excludes, int seeds) {
    return violations(seed -> new RejoinSimulation(seed, rounds, excludes), seeds);
  }

  private static Map<String, List<Long>> violations(
      LongFunction<RejoinSimulation> simulation, int seeds) {
    return LongStream.range(0, seeds)
        .parallel()
        .boxed()
        .flatMap(
            seed -> {
              try {
                simulation.apply(seed).run();
                return Stream.empty();
              } catch (RejoinSimulation.Violation violation) {
                return Stream.of(Map.entry(String.valueOf(violation.getMessage()), seed));
              }
            })
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
