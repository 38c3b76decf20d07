package io.stowage.coordinator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairPlanTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");

  private static List<ReplicaRepairList.FileRepair> repairs(int count, long size) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new DataFile(
                    new FileId(1, i, 0), RoutingInterval.ALL, 0, 1, size, 0, List.of(A, B)))
        .map(file -> new ReplicaRepairList.FileRepair("t", file, 2, List.of(C), List.of()))
        .toList();
  }

  @Test
  void takesTheFirstRepairsUpToTheBudgetFromAllHolders() {
    RepairPlan plan =
        RepairPlan.of(
            repairs(10, 25), new RepairPlan.BandwidthBudget(_ -> 100), Set.of(), _ -> false, 0);
    assertThat(plan.transfers().values()).allSatisfy(files -> assertThat(files).hasSize(2));
    assertThat(
            plan.transfers().values().stream().flatMap(List::stream).map(file -> file.id().task()))
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void aLaggingHolderSendsNothingThatAnotherCan() {
    var budget = new RepairPlan.BandwidthBudget(_ -> 100);

    assertThat(RepairPlan.of(repairs(4, 25), budget, Set.of(), A::equals, 0).transfers())
        .containsOnlyKeys(new CopyRoute(B, C));
  }

  @Test
  void aFileLargerThanTheBudgetMovesAndFromAnotherHolderNextTime() {
    assertThat(
            RepairPlan.of(
                    repairs(1, 900),
                    new RepairPlan.BandwidthBudget(_ -> 100),
                    Set.of(),
                    _ -> false,
                    0)
                .transfers())
        .containsOnlyKeys(new CopyRoute(A, C));
    assertThat(
            RepairPlan.of(
                    repairs(1, 900),
                    new RepairPlan.BandwidthBudget(_ -> 100),
                    Set.of(),
                    _ -> false,
                    1)
                .transfers())
        .containsOnlyKeys(new CopyRoute(B, C));
  }
}
