package io.stowage.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterPlacementTest {
  @ParameterizedTest
  @CsvSource({
    "1,1,1,4",
    "2,1,1,2",
    "4,2,1,1",
    "3,1,1,2",
    "7,1,1,4",
    "12,2,3,2",
    "8,1,2,3",
    "600,4,10,1"
  })
  void isEvenAndSpansMachinesAndRacks(int count, int perMachine, int racks, int cores) {
    List<WorkerSpec> workers = workers(count, perMachine, racks, cores);
    ClusterPlacement placement = ClusterPlacement.over(workers);
    Map<WorkerId, WorkerSpec> specs =
        workers.stream().collect(Collectors.toMap(WorkerSpec::id, spec -> spec));
    int width = Math.min(3, count / perMachine);

    assertThat(placement.slices()).isEqualTo(count * cores);
    for (Copyset home : placement.homes()) {
      assertThat(home.members().stream().map(specs::get).map(WorkerSpec::machine).distinct())
          .hasSize(width);
      assertThat(home.members().stream().map(specs::get).map(WorkerSpec::rack).distinct())
          .hasSizeGreaterThanOrEqualTo(Math.min(2, racks));
    }
    assertThat(leads(placement)).hasSize(count).containsOnly((long) cores);
    assertThat(seats(placement))
        .allSatisfy(
            seats ->
                assertThat(seats).isBetween((long) width * cores - 1, (long) width * cores + 1));
    assertThat(placement.homes().stream().map(home -> Set.copyOf(home.members())).distinct())
        .hasSizeLessThanOrEqualTo(count + 2);
    assertThat(placement.adjustedTo(workers)).isEqualTo(placement);
  }

  @Test
  void addingOrRemovingAWorkerMovesOnlyItsOwnShare() {
    List<WorkerSpec> workers = workers(21, 1, 1, 4);
    ClusterPlacement before = ClusterPlacement.over(workers.subList(0, 20));
    ClusterPlacement grown = before.adjustedTo(workers);
    ClusterPlacement shrunk = before.adjustedTo(workers.subList(1, 20));

    assertThat(arrivals(before, grown)).hasSize(11).containsOnly(workers.getLast().id());
    assertThat(arrivals(before, shrunk)).hasSize(12);
    assertThat(Collections.max(leads(grown)) - Collections.min(leads(grown))).isEqualTo(1);
    assertThat(leads(grown)).hasSize(21);
  }

  @Test
  void growthOnlySplitsSlicesAndKeepsTheirHalvesTogether() {
    ClusterPlacement before = ClusterPlacement.over(workers(3, 1, 1, 4));
    ClusterPlacement after = before.adjustedTo(workers(7, 1, 1, 4));
    Scheme coarse = Scheme.hash(List.of(DataType.BIGINT), before.slices());
    Scheme fine = Scheme.hash(List.of(DataType.BIGINT), after.slices());

    assertThat(after.slices()).isEqualTo(24);
    assertThat(fine.refines(coarse)).isTrue();
    for (int slice = 0; slice < 24; slice++) {
      assertThat(after.homeOfSlice(fine, slice)).isSameAs(after.homeOfSlice(coarse, slice / 2));
    }
    assertThat(leads(before.adjustedTo(workers(13, 1, 1, 4)))).hasSize(13);
  }

  @Test
  void hashesFindTheSliceThatTheSchemeGivesThem() {
    ClusterPlacement placement = ClusterPlacement.over(workers(7, 1, 1, 1));
    for (int slice = 1; slice < 7; slice++) {
      long bound = placement.sliceBounds().get(slice - 1).hash();
      assertThat(placement.homeOfHash(bound)).isSameAs(placement.homes().get(slice));
      assertThat(placement.homeOfHash(bound - 1)).isSameAs(placement.homes().get(slice - 1));
    }
    assertThat(placement.homeOfHash(Long.MAX_VALUE)).isSameAs(placement.homes().getLast());
  }

  @Test
  void partitionsOfOtherTablesGoToDifferentWorkers() {
    ClusterPlacement placement = ClusterPlacement.over(workers(8, 1, 1, 4));
    Scheme range =
        Scheme.of(
            new Routing.Range(List.of(DataType.BIGINT), List.of(SortDirection.ASC)),
            LongStream.range(1, 8).mapToObj(i -> RoutingPoint.of(new Value.Whole(i))).toList());

    assertThat(IntStream.range(0, 8).mapToObj(i -> placement.homeOfSlice(range, i).first()))
        .doesNotHaveDuplicates();
    assertThat(IntStream.range(0, 8).mapToObj(i -> placement.homeOfPartition("t", i, 8).first()))
        .doesNotHaveDuplicates();
    assertThat(
            IntStream.range(0, 100)
                .mapToObj(i -> placement.homeOfPartition("t" + i, 0, 1).first())
                .distinct())
        .hasSize(8);
  }

  private static List<WorkerSpec> workers(int count, int perMachine, int racks, int cores) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new WorkerSpec(
                    new WorkerId("w" + i),
                    NodeAddress.loopback(i),
                    "m" + i / perMachine,
                    "r" + i / perMachine % racks,
                    cores,
                    1))
        .toList();
  }

  private static List<WorkerId> arrivals(ClusterPlacement before, ClusterPlacement after) {
    return IntStream.range(0, before.homes().size())
        .boxed()
        .flatMap(
            i ->
                after.homes().get(i).members().stream()
                    .filter(member -> !before.homes().get(i).members().contains(member)))
        .toList();
  }

  private static Collection<Long> leads(ClusterPlacement placement) {
    return placement.homes().stream()
        .collect(Collectors.groupingBy(Copyset::first, Collectors.counting()))
        .values();
  }

  private static Collection<Long> seats(ClusterPlacement placement) {
    return placement.homes().stream()
        .flatMap(home -> home.members().stream())
        .collect(Collectors.groupingBy(member -> member, Collectors.counting()))
        .values();
  }
}
