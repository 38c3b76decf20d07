package io.stowage.coordinator.tiling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.placement.Topology;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.Write;
import io.stowage.model.stage.Destination;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Address;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HomesTest {
  private static final TableWrite WRITE =
      new TableWrite(
          new Write("t", List.of(), List.of(), Optional.empty(), List.of(), List.of()),
          new Layout(new Spread.Unpartitioned(1), List.of()),
          List.of());

  /** Otherwise a spare that overtakes a slow member lets a job be published in a single rack. */
  @Test
  void aWriterIsToldWhichSparesShareItsRack() {
    Homes homes = homesOf("a0", "a1", "a2", "a3", "b0", "b1");

    Destination destination =
        homes.destinations(WRITE, List.of(), 0, new WorkerId("a0"), _ -> true, true).getFirst();

    assertThat(destination.copies().getFirst().name()).startsWith("b");
    assertThat(destination.spares()).anyMatch(spare -> spare.name().startsWith("a"));
    assertThat(Stream.concat(destination.copies().stream(), destination.spares().stream()))
        .filteredOn(worker -> worker.name().startsWith("a"))
        .containsExactlyInAnyOrderElementsOf(destination.policy().writersRack());
  }

  /** A worker's rack is the first letter of its name. */
  private static Homes homesOf(String... names) {
    SortedMap<WorkerId, Worker> workers = new TreeMap<>();
    for (String name : names) {
      WorkerSpec spec =
          new WorkerSpec(new WorkerId(name), Address.loopback(1), name, name.substring(0, 1), 1, 1);
      workers.put(spec.id(), new Worker(spec, 0, "", WorkerState.UP, false, 0));
    }
    Placement placement = Placement.over(workers.values().stream().map(Worker::spec).toList());
    return new Homes(
        new Topology(1, workers, List.of(), placement, 1),
        new HomeAssignment(placement, _ -> true, _ -> 0, 0),
        0);
  }
}
