package io.stowage.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopysetScatterPolicyTest {
  @Test
  void aMachineIsRebuiltOnAsManyMachinesAsItHasPlaces() {
    List<WorkerSpec> workers = workers(150, 4, 1);
    ClusterPlacement before = CopysetScatterPolicy.of(workers).first();
    ClusterPlacement after = CopysetScatterPolicy.of(workers.subList(4, 600)).adjust(before);

    assertThat(before.slices()).isEqualTo(600);
    assertThat(pairs(before)).isEqualTo(600);
    assertThat(
            IntStream.range(0, 2400)
                .boxed()
                .flatMap(
                    home ->
                        after.homes().get(home).members().stream()
                            .filter(member -> !before.homes().get(home).members().contains(member)))
                .map(CopysetScatterPolicyTest::machineOf))
        .hasSize(48)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 1", "8, 1, 4", "24, 1, 1", "24, 2, 2", "40, 4, 1"})
  void staysEvenAndSpreadAsTheClusterGrowsAndShrinks(int machines, int perMachine, int cores) {
    ClusterPlacement placement =
        CopysetScatterPolicy.of(workers(machines, perMachine, cores)).first();
    for (int size :
        List.of(
            machines, machines + 1, 2 * machines, 2 * machines - 1, 6 * machines, 3, 2, machines)) {
      List<WorkerSpec> workers = workers(size, perMachine, cores);
      ClusterPlacement next = CopysetScatterPolicy.of(workers).adjust(placement);

      assertThat(PlacementChange.between(placement, next).applyTo(placement)).isEqualTo(next);
      assertThat(next.members()).hasSameSizeAs(workers);
      for (Copyset home : next.homes()) {
        List<Integer> own =
            home.members().stream().map(CopysetScatterPolicyTest::machineOf).toList();
        assertThat(own).hasSize(Math.min(size, 3)).doesNotHaveDuplicates();
        assertThat(own.stream().map(machine -> machine % 3).distinct()).hasSizeGreaterThan(1);
      }
      Scheme slices = Scheme.hash(List.of(DataType.BIGINT), next.slices());
      Multiset<WorkerId> leads = HashMultiset.create();
      IntStream.range(0, next.slices())
          .forEach(slice -> leads.add(next.homeOfSlice(slices, slice).first()));
      assertThat(leads.entrySet())
          .allMatch(entry -> entry.getCount() <= next.slices() / workers.size() + 1);
      if (workers.size() > placement.members().size()) {
        assertThat(pairs(next)).isLessThanOrEqualTo(next.slices());
      }
      placement = next;
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 1, 1, 4", "24, 3, 2, 7", "30, 1, 4, 10", "40, 4, 1, 8"})
  void everyCopysetSpansTwoRacksOfUnequalSize(
      int machines, int perMachine, int cores, int inSmallRack) {
    List<WorkerSpec> workers =
        workers(machines, perMachine, cores, machine -> machine < inSmallRack ? 0 : 1);
    for (Copyset home : CopysetScatterPolicy.of(workers).first().homes()) {
      assertThat(home.members())
          .anyMatch(member -> machineOf(member) < inSmallRack)
          .anyMatch(member -> machineOf(member) >= inSmallRack);
    }
  }

  private static long pairs(ClusterPlacement placement) {
    return placement.homes().stream()
        .map(home -> Set.copyOf(home.members().subList(0, 2)))
        .distinct()
        .count();
  }

  private static int machineOf(WorkerId worker) {
    return Integer.parseInt(worker.name()) / 10;
  }

  private static List<WorkerSpec> workers(int machines, int perMachine, int cores) {
    return workers(machines, perMachine, cores, machine -> machine % 3);
  }

  private static List<WorkerSpec> workers(
      int machines, int perMachine, int cores, IntUnaryOperator rackOf) {
    return IntStream.range(0, 10 * machines)
        .filter(i -> i % 10 < perMachine)
        .mapToObj(
            i ->
                new WorkerSpec(
                    new WorkerId(Integer.toString(i)),
                    NodeAddress.loopback(i),
                    "m" + i / 10,
                    "r" + rackOf.applyAsInt(i / 10),
                    cores,
                    1))
        .toList();
  }
}
