package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Files are written while the first of two racks is down. */
class StoppedRackTest {
  private static final List<WorkerId> FIRST = List.of(w(0), w(1), w(2));
  private static final List<WorkerId> SECOND = List.of(w(3), w(4), w(5));

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 0);

  @BeforeEach
  void stopFirstRack() {
    IntStream.range(0, 6).forEach(this::join);
    s.write("early", w(3), w(4), w(5));
    FIRST.forEach(s::kill);
  }

  @Test
  void theSecondIsNeededUntilRepairHasGivenTheFirstACopyOfEachFileAndOfItsHistory() {
    s.write("t", w(3), w(4), w(5));
    s.write("t", w(3), w(4), w(5));
    assertThat(repair()).isZero();
    IntStream.range(0, 3).forEach(this::join);
    assertThat(soleCopyOn(SECOND, FIRST)).isPresent();
    assertThat(soleCopyOn(FIRST, SECOND)).isEmpty();

    IntStream.range(0, 3).forEach(_ -> repair());

    assertThat(soleCopyOn(SECOND, FIRST)).isEmpty();
    assertThat(repair()).isZero();
    assertThat(s.files("t").getFirst().holders()).hasSize(3);
  }

  @Test
  void onlyWorkersThatRunCountAsOtherHolders() {
    FileId file = s.files("early").getFirst().id();

    assertThat(soleCopyOn(List.of(w(3)), List.of(w(5)))).isEmpty();
    assertThat(soleCopyOn(List.of(w(3)), FIRST)).contains(file);
  }

  private Optional<FileId> soleCopyOn(List<WorkerId> stopping, List<WorkerId> running) {
    var search = catalog.call(new CatalogQuery.FindSoleCopy(stopping, running, Long.MIN_VALUE));
    assertThat(search.nextAttempt()).isEmpty();
    return search.found();
  }

  private void join(int worker) {
    var address = NodeAddress.loopback(7000 + worker);
    s.join(
        new WorkerSpec(w(worker), address, "m" + worker, "r" + worker / 3, 1, 1 << 30), List.of());
  }

  /** Makes the repairs that are due, and returns their number. */
  private int repair() {
    ReplicaRepairList work = catalog.call(new CatalogQuery.FindRepairs(99));
    for (ReplicaRepairList.FileRepair repair : work.repairs()) {
      Function<WorkerId, ReplicaReport> report =
          worker ->
              new ReplicaReport(
                  worker, s.worker(worker).incarnation(), work.asOf(), List.of(repair.file().id()));
      catalog.call(
          new ReplicaCatalogCommand.AddReplicas(repair.targets().stream().map(report).toList()));
      catalog.call(
          new ReplicaCatalogCommand.DropSurplusReplicas(
              repair.surplus().stream().map(report).toList()));
    }
    return work.repairs().size();
  }
}
