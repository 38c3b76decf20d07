package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.NodeAddress;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once repair is idle, every file has copies in two racks, if there are two. */
class TwoRacksTest {
  private final InMemoryCatalog catalog = new InMemoryCatalog(InstantSource.system());
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 0);

  @ParameterizedTest
  @CsvSource({"4, 3", "6, 3", "6, 5", "9, 7", "12, 6", "24, 12", "24, 20"})
  void racksThatAreNamedLaterCount(int workers, int inFirstRack) {
    IntStream.range(0, workers).forEach(worker -> join(worker, ""));
    writeEveryKindOfFile("t", 0);
    repairUntilIdle();

    for (int worker = 0; worker < workers; worker++) {
      join(worker, worker < inFirstRack ? "a" : "b");
    }
    repairUntilIdle();

    assertEachFileIsInTwoRacks();
    assertThat(placement().homes()).allMatch(home -> racksOf(home.members()) == 2);
    assertThat(s.files("t_hashed")).allMatch(file -> file.holders().size() == 3);
    assertThat(s.files("t_plain")).allMatch(file -> file.holders().size() == 3);
  }

  @Test
  void theFirstWorkerThatNamesItsRackIsNotGivenAllFiles() {
    IntStream.range(0, 12).forEach(worker -> join(worker, ""));
    writeEveryKindOfFile("t", 3);
    repairUntilIdle();
    ClusterPlacement before = placement();

    join(0, "a");

    assertThat(placement()).isEqualTo(before);
    assertThat(repair()).isZero();
  }

  @Test
  void aSecondRackThatIsAddedGetsFilesWhoseHoldersKeepTheirPlaces() {
    IntStream.range(0, 12).forEach(worker -> join(worker, "a"));
    IntStream.range(0, 10).forEach(first -> writeEveryKindOfFile("t" + first, first));
    repairUntilIdle();

    join(12, "b");
    repairUntilIdle();

    assertEachFileIsInTwoRacks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasWrittenWhileARackWasDownReachesIt(boolean losesItsPlaces) {
    IntStream.range(0, 6).forEach(worker -> join(worker, worker < 3 ? "a" : "b"));
    s.write("first", w(0), w(3));
    IntStream.range(3, 6).forEach(worker -> s.kill(w(worker)));
    if (losesItsPlaces) {
      catalog.call(new MembershipCatalogCommand.Rebalance(0));
    }
    writeEveryKindOfFile("t", 0);
    repairUntilIdle();

    IntStream.range(3, 6).forEach(worker -> join(worker, "b"));
    repairUntilIdle();

    assertEachFileIsInTwoRacks();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void thatHoldsAfterAnyChangesOfWorkersAndRacks(long seed) {
    var random = new Random(seed);
    int workers = 5 + random.nextInt(8);
    // The first four stay, so that two racks are always up.
    IntStream.range(0, workers).forEach(worker -> join(worker, worker == 3 ? "b" : "a"));
    for (int step = 0; step < 40; step++) {
      int worker = random.nextInt(4, workers);
      switch (random.nextInt(5)) {
        case 0 -> {
          s.kill(w(worker));
          catalog.call(new MembershipCatalogCommand.Rebalance(0));
        }
        case 1 -> catalog.call(new MembershipCatalogCommand.Drain(w(worker), random.nextBoolean()));
        case 2 -> writeEveryKindOfFile("t" + step, 0);
        default -> join(worker, List.of("a", "a", "b", "c").get(random.nextInt(4)));
      }
      repairUntilIdle();
      assertEachFileIsInTwoRacks();
    }
  }

  /** Those that may be anywhere are written to three neighbours. */
  private void writeEveryKindOfFile(String name, int firstHolder) {
    WorkerId[] holders = {w(firstHolder), w(firstHolder + 1), w(firstHolder + 2)};
    for (int version = 0; version < 2; version++) {
      s.write(name + "_plain", holders);
      s.deleteRow(name + "_plain", holders);
      s.deleteRow(name + "_plain", holders);
    }
    if (placement().members().stream().allMatch(catalog.topology()::serves)) {
      var slices = Scheme.hash(List.of(DataType.BIGINT), placement().slices());
      s.writeHashed(name + "_hashed", placement(), CatalogTestDriver.partitioned(slices));
      s.addLayout(name + "_hashed", "second", placement());
      s.writeHashed(name + "_changed", placement(), CatalogTestDriver.partitioned(slices));
      s.deleteRow(name + "_changed", holders);
      s.deleteRow(name + "_changed", holders);
    }
  }

  private void assertEachFileIsInTwoRacks() {
    assertThat(liveFiles()).filteredOn(file -> racksOf(file.holders()) < 2).isEmpty();
  }

  private long racksOf(List<WorkerId> workers) {
    return workers.stream()
        .filter(catalog.topology()::serves)
        .map(worker -> s.worker(worker).spec().rack())
        .distinct()
        .count();
  }

  private ClusterPlacement placement() {
    return catalog.topology().placement();
  }

  private List<DataFile> liveFiles() {
    return catalog.call(new CatalogQuery.ListLiveFiles(Optional.empty()));
  }

  private void join(int worker, String rack) {
    List<FileId> files =
        liveFiles().stream()
            .filter(file -> file.holders().contains(w(worker)))
            .map(DataFile::id)
            .toList();
    var address = NodeAddress.loopback(7000 + worker);
    s.join(new WorkerSpec(w(worker), address, "m" + worker, rack, 1, 1 << 30), files);
  }

  private void repairUntilIdle() {
    for (int round = 0; repair() > 0; round++) {
      assertThat(round).as("rounds of repair").isLessThan(10);
    }
  }

  /** Makes the repairs that are due, and returns their number. */
  private int repair() {
    List<ReplicaRepairList.FileRepair> repairs =
        catalog.call(new CatalogQuery.FindRepairs(10_000)).repairs();
    for (ReplicaRepairList.FileRepair repair : repairs) {
      Function<WorkerId, ReplicaReport> report =
          worker ->
              new ReplicaReport(
                  worker,
                  s.worker(worker).incarnation(),
                  Long.MAX_VALUE,
                  List.of(repair.file().id()));
      List<ReplicaReport> surplus = repair.surplus().stream().map(report).toList();
      catalog.call(
          new ReplicaCatalogCommand.AddReplicas(repair.targets().stream().map(report).toList()));
      catalog.call(new ReplicaCatalogCommand.DropSurplusReplicas(surplus));
      surplus.forEach(each -> catalog.call(new ReplicaCatalogCommand.ConfirmDiscarded(each)));
    }
    return repairs.size();
  }
}
