package io.stowage.coordinator.taskplanning;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TaskPlacementTest {
  private static final TableWrite WRITE =
      new TableWrite(
          new LogicalWrite("t", List.of(), List.of(), Optional.empty(), List.of(), List.of()),
          new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
          List.of());

  /** Otherwise a spare that overtakes a slow member lets a job be published in a single rack. */
  @Test
  void aWriterIsToldWhichSparesShareItsRack() {
    TaskPlacement taskPlacement = homesOf("a0", "a1", "a2", "a3", "b0", "b1");

    WriteDestination destination =
        taskPlacement
            .destinations(WRITE, List.of(), 0, new WorkerId("a0"), _ -> true, true)
            .getFirst();

    assertThat(destination.copies().getFirst().name()).startsWith("b");
    assertThat(destination.spares()).anyMatch(spare -> spare.name().startsWith("a"));
    assertThat(Stream.concat(destination.copies().stream(), destination.spares().stream()))
        .filteredOn(worker -> worker.name().startsWith("a"))
        .containsExactlyInAnyOrderElementsOf(destination.policy().writersRack());
  }

  @Test
  void notAllSparesAreNeighbours() {
    String[] names = IntStream.range(0, 30).mapToObj(i -> "a" + (10 + i)).toArray(String[]::new);

    WriteDestination destination =
        homesOf(names)
            .destinations(WRITE, List.of(), 0, new WorkerId("a10"), _ -> true, true)
            .getFirst();

    assertThat(Stream.concat(destination.copies().stream(), destination.spares().stream()))
        .contains(new WorkerId("a25"))
        .doesNotHaveDuplicates();
  }

  @Test
  void noWorkerIsAloneInGivingAWriteItsSecondRack() {
    String[] names =
        IntStream.range(0, 30)
            .mapToObj(i -> (i < 27 ? "a" : "b") + (10 + i))
            .toArray(String[]::new);
    TaskPlacement taskPlacement = homesOf(names);

    for (String writer : names) {
      WriteDestination to =
          taskPlacement
              .destinations(WRITE, List.of(), 0, new WorkerId(writer), _ -> true, true)
              .getFirst();

      List<WorkerId> targets = Stream.concat(to.copies().stream(), to.spares().stream()).toList();
      List<WorkerId> inOtherRack =
          targets.stream().filter(it -> it.name().charAt(0) != writer.charAt(0)).toList();
      assertThat(inOtherRack).hasSizeBetween(2, targets.size() - 1);
      assertThat(to.policy().otherRacks()).containsExactly(inOtherRack);
    }
  }

  /** A worker's rack is the first letter of its name. */
  private static TaskPlacement homesOf(String... names) {
    var fleet = new PlanningFleet(1, List.of(names));
    return new TaskPlacement(fleet.topology(), fleet.footprint(1, 0));
  }
}
