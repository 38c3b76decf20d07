package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.partitioned;
import static io.stowage.catalog.client.CatalogTestDriver.spec;
import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.reply.GarbageFileList;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicaTrackerTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 5);

  @Test
  void onlyWhatTheLogHasMadeDeadIsGarbage() {
    FileId replaced = s.write("t", w(0), w(1));
    CatalogTestDriver.RunningJob reader = s.start("out", "t");
    FileId current = s.write("t", w(0), w(1));
    FileId uncommitted = new FileId(reader.attempt(), 0, 0);
    FileId unpublished = new FileId(current.attempt(), 9, 0);
    List<FileId> onDisk =
        List.of(replaced, current, uncommitted, unpublished, new FileId(1_000_000, 0, 0));

    assertThat(garbage(w(0), onDisk).dead()).containsExactly(unpublished);
    assertThat(garbage(w(0), onDisk).unlisted()).isEmpty();
    assertThat(garbage(w(2), onDisk).unlisted()).containsExactly(replaced, current);
    s.cancel(reader.job());
    assertThat(garbage(w(0), onDisk).dead()).containsExactly(replaced, uncommitted, unpublished);
  }

  @Test
  void aDrainThatWouldLeaveOneMachineIsRefused() {
    IntStream.of(0, 1, 2, 2)
        .forEach(i -> catalog.call(new MembershipCatalogCommand.Drain(w(i), true, true)));
    assertThatThrownBy(() -> catalog.call(new MembershipCatalogCommand.Drain(w(3), true, true)))
        .hasMessageContaining("too few machines");
    assertThat(catalog.topology().up()).hasSize(2);

    s.kill(w(4));
    catalog.call(new MembershipCatalogCommand.Drain(w(0), false));
    assertThat(catalog.topology().up()).hasSize(2);
  }

  @Test
  void workersArePointedToTheFilesThatHaveJustDied() {
    s.write("old", w(0), w(1));
    s.write("old", w(0), w(1));
    CatalogTestDriver.withoutHistory(catalog);
    FileId replaced = s.write("t", w(0), w(1));
    CatalogTestDriver.RunningJob reader = s.start("out", "t");
    s.write("t", w(0), w(1));
    var question = new CatalogQuery.FindGarbage(w(0), garbage(w(0), List.of()).asOf(), List.of());
    assertThat(CatalogTestDriver.withoutHistory(catalog).call(question).suspects()).isEmpty();

    s.cancel(reader.job());

    assertThat(CatalogTestDriver.withoutHistory(catalog).call(question).suspects())
        .containsExactly(replaced.attempt(), reader.attempt());
  }

  @Test
  void aRestoredCatalogCollectsNothingAndReusesNoNumber() {
    CatalogImage backup = catalog.state.image();
    FileId forgotten = s.write("t", w(0), w(1));
    catalog.state = new CatalogState(backup.restoredAt(catalog.now));

    assertThat(catalog.topology().up()).isEmpty();
    assertThat(new CatalogTestDriver(catalog, 2).write("t", w(0), w(1)).attempt())
        .isGreaterThan(forgotten.attempt());
    assertThat(garbage(w(0), List.of(forgotten)).dead()).isEmpty();
    catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(garbage(w(0), List.of(forgotten)).dead()).containsExactly(forgotten);
  }

  @Test
  void anInventoryCorrectsHoldersAndALateOneIsIgnored() {
    FileId lost = s.write("a", w(0), w(1));
    FileId found = s.write("b", w(1), w(2));
    ReplicaReport lateReceipt = copies(w(0), lost.attempt(), lost);
    s.join(spec(0, "m0"), List.of(found));
    catalog.call(
        new MembershipCatalogCommand.ReportInventory(
            w(0), lateReceipt.incarnation(), List.of(lost)));
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(lateReceipt)));

    assertThat(holders("a")).containsExactly(w(1));
    assertThat(holders("b")).containsExactly(w(1), w(2), w(0));
    assertThat(catalog.allTables().map(TableSummary::minCopies)).containsExactly(1, 3);
  }

  @Test
  void aRevokedReplicaOutlastsItsReadersAndCannotComeBackUntilItIsGone() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    CatalogTestDriver.RunningJob reader = s.start("out", "t");
    ReplicaReport early = copies(w(3), file.attempt(), file);
    assertThat(
            catalog.call(
                new ReplicaCatalogCommand.DropSurplusReplicas(
                    List.of(early, copies(w(2), file.attempt(), file)))))
        .isEqualTo(1);

    assertThat(garbage(w(3), List.of()).revoked()).isEmpty();
    s.cancel(reader.job());
    GarbageFileList verdict = garbage(w(3), List.of());
    assertThat(verdict.revoked()).containsExactly(file);
    ReplicaReport raced = copies(w(3), verdict.asOf(), file);
    assertThat(catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(raced)))).isZero();
    catalog.call(new ReplicaCatalogCommand.ConfirmDiscarded(raced));
    assertThat(catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(early, raced)))).isZero();
    assertThat(
            catalog.call(
                new ReplicaCatalogCommand.AddReplicas(
                    List.of(copies(w(3), garbage(w(3), List.of()).asOf(), file)))))
        .isEqualTo(1);
  }

  @Test
  void noReaderKeepsADamagedReplicaFromBeingReplaced() {
    FileId file = s.write("t", w(0), w(1), w(2));
    s.start("out", "t");
    catalog.call(new ReplicaCatalogCommand.DropDamagedReplicas(List.of(copies(w(0), now(), file))));

    GarbageFileList verdict = garbage(w(0), List.of());
    assertThat(verdict.revoked()).containsExactly(file);
    assertThat(verdict.recalled()).extracting(DataFile::id).containsExactly(file);
  }

  @Test
  void aRevokedReplicaCountsAgainOnceItsFileLacksCopiesAndItsWorkerHasReadIt() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    s.start("out", "t");
    var stale = new ReplicaCatalogCommand.ReinstateReplicas(copies(w(3), now(), file));
    assertThat(dropSurplus(w(3), now(), file)).isOne();
    assertThat(garbage(w(3), List.of()).recalled()).isEmpty();
    List.of(w(0), w(1), w(2)).forEach(holder -> s.join(s.worker(holder).spec(), List.of()));
    assertThat(holders("t")).isEmpty();

    GarbageFileList verdict = garbage(w(3), List.of());
    assertThat(verdict.revoked()).isEmpty();
    assertThat(verdict.recalled()).extracting(DataFile::id).containsExactly(file);
    assertThat(catalog.call(stale)).isZero();
    catalog.call(new ReplicaCatalogCommand.ReinstateReplicas(copies(w(3), verdict.asOf(), file)));
    assertThat(holders("t")).containsExactly(w(3));
    assertThat(garbage(w(3), List.of()).recalled()).isEmpty();
  }

  @Test
  void noReaderKeepsADrainFromUsingTheWorkerOfARevokedReplica() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    s.start("out", "t");
    assertThat(dropSurplus(w(3), now(), file)).isOne();
    catalog.call(new MembershipCatalogCommand.Drain(w(0), true));
    assertThat(garbage(w(3), List.of()).recalled()).extracting(DataFile::id).containsExactly(file);

    catalog.call(new MembershipCatalogCommand.Drain(w(3), true));
    assertThat(garbage(w(3), List.of()).recalled()).isEmpty();
  }

  @Test
  void whileCollectionIsSuspendedAWorkerCanStillGetAFileBack() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    FileId dropped = s.write("u", w(0), w(1), w(2), w(3));
    catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(true));
    assertThat(dropSurplus(w(3), now(), file) + dropSurplus(w(3), now(), dropped)).isEqualTo(2);
    s.commit(s.start("u"), new TableChange.Drop());

    GarbageFileList verdict = garbage(w(3), List.of(file, dropped));
    assertThat(verdict.dead()).isEmpty();
    assertThat(verdict.revoked()).containsExactly(file);
    catalog.call(new ReplicaCatalogCommand.ConfirmDiscarded(copies(w(3), verdict.asOf(), file)));
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(copies(w(3), now(), file))));
    assertThat(holders("t")).contains(w(3));
  }

  @Test
  void whileCollectionIsSuspendedAWorkerGivesUpMoreFilesThanMayBeRevokedAtOnce() {
    CatalogTestDriver.RunningJob job = s.start("t");
    DataFile[] files =
        IntStream.range(0, 125_000)
            .mapToObj(
                i -> CatalogTestDriver.file(job, i, RoutingInterval.ALL, w(0), w(1), w(2), w(3)))
            .toArray(DataFile[]::new);
    s.commit(job, new TableChange.Create(CatalogTestDriver.unpartitioned(files)));
    catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(true));
    Function<List<FileId>, ReplicaReport> report =
        ids -> new ReplicaReport(w(3), s.worker(w(3)).incarnation(), now(), ids);

    for (int revoked : List.of(100_000, 25_000)) {
      List<ReplicaReport> surplus =
          Lists.partition(filesOfT(w(3)), 25_000).stream().map(report).toList();
      assertThat(catalog.call(new ReplicaCatalogCommand.DropSurplusReplicas(surplus)))
          .isEqualTo(revoked);
      catalog.call(
          new ReplicaCatalogCommand.ConfirmDiscarded(
              report.apply(garbage(w(3), List.of()).revoked())));
    }

    assertThat(filesOfT(w(3))).isEmpty();
  }

  @Test
  void aRevokedReplicaIsKeptWhileNoHolderServes() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    assertThat(dropSurplus(w(3), now(), file)).isOne();
    List.of(w(0), w(1), w(2)).forEach(s::kill);
    assertThat(garbage(w(3), List.of(file)).revoked()).isEmpty();

    s.join(spec(0, "m0"), List.of(file));
    assertThat(garbage(w(3), List.of(file)).revoked()).containsExactly(file);
  }

  @Test
  void aDamagedCopyIsKeptWhileItsOtherHoldersAreAway() {
    FileId file = s.write("t", w(0), w(1));
    s.kill(w(1));
    catalog.call(
        new ReplicaCatalogCommand.DropDamagedReplicas(List.of(copies(w(0), file.attempt(), file))));
    assertThat(holders("t")).contains(w(0));
  }

  @Test
  void theLastCopyIsKeptEvenIfDamaged() {
    FileId file = s.write("t", w(0), w(1));
    catalog.call(
        new ReplicaCatalogCommand.DropDamagedReplicas(
            List.of(copies(w(0), file.attempt(), file), copies(w(1), file.attempt(), file))));
    assertThat(holders("t")).containsExactly(w(1));
  }

  @Test
  void repairTakesTheMostEndangeredFirstAndCoversPinnedSnapshots() {
    FileId two = s.write("a", w(1), w(2));
    FileId one = s.write("z", w(0), w(1));
    s.start("out", "z");
    s.commit(s.start("z"), new TableChange.Drop());
    s.kill(w(0));

    assertThat(catalog.call(new CatalogQuery.FindRepairs(9)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(one, two);
    assertThat(catalog.call(new CatalogQuery.FindRepairs(1)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(one);
  }

  @Test
  void repairBringsFilesHomeAfterADeathADrainAndAnArrival() {
    Scheme slices = Scheme.hash(List.of(DataType.BIGINT), 5);
    s.writeHashed("t", catalog.topology().placement(), partitioned(slices));
    s.write("loose", w(0), w(1), w(2));
    s.kill(w(0));
    catalog.call(new MembershipCatalogCommand.Rebalance(60_000));
    assertThat(catalog.call(new CatalogQuery.FindRepairs(99)).repairs())
        .as("while the dead worker is awaited")
        .isEmpty();

    catalog.now += 60_000;
    catalog.call(new MembershipCatalogCommand.Rebalance(60_000));
    catalog.call(new MembershipCatalogCommand.Drain(w(1), true));
    s.join(spec(5, "m5"), List.of());
    repair();
    repair();

    ClusterTopology topology = catalog.topology();
    assertThat(catalog.call(new CatalogQuery.FindRepairs(99)).repairs()).isEmpty();
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker()))
        .containsKey(w(5))
        .doesNotContainKey(w(1));
    assertThat(catalog.allTables().map(TableSummary::minCopies)).containsExactly(3, 3);
    List<DataFile> files = s.files("t");
    for (int i = 0; i < 5; i++) {
      assertThat(files.get(i).holders().stream().filter(topology::serves))
          .containsExactlyInAnyOrderElementsOf(
              topology.placement().homeOfSlice(slices, i).members());
    }
  }

  @Test
  void theFilesOfOneTaskAreBroughtTogetherSoThatTheyCanBeCompacted() {
    DataFile first = writeTwoFilesApart();
    repair();
    repair();

    assertThat(s.files("t"))
        .hasSize(2)
        .allSatisfy(file -> assertThat(file.holders()).hasSameElementsAs(first.holders()));
    assertThat(catalog.call(new CatalogQuery.FindRepairs(99)).repairs()).isEmpty();
  }

  @Test
  void aTransactionThatHasDeletedTheFirstOfThemDoesNotPullTheOtherBack() {
    DataFile first = writeTwoFilesApart();
    Table table = s.table("t");
    long workspace = catalog.call(new WorkspaceCommand.OpenWorkspace("open", s.coordinator));
    s.scope = Optional.of(new SessionScope(0, workspace));
    s.commit(
        s.start("t", "t"),
        new TableChange.ChangeRows(
            new TableChange.Append(
                table.layoutVersion(),
                table.layout(),
                List.of(),
                CatalogTestDriver.statistics(0, 9),
                List.of()),
            List.of(),
            List.of(first.id()),
            List.of(),
            List.of(Privilege.DELETE)));
    repair();
    repair();

    assertThat(s.files("t"))
        .hasSize(2)
        .allSatisfy(file -> assertThat(file.holders()).hasSameElementsAs(first.holders()));
    assertThat(catalog.call(new CatalogQuery.FindRepairs(99)).repairs()).isEmpty();
  }

  /** Returns the first. */
  private DataFile writeTwoFilesApart() {
    s.join(spec(5, "m5"), List.of());
    catalog.call(new MembershipCatalogCommand.Rebalance(0));
    CatalogTestDriver.RunningJob job = s.start("t");
    DataFile first = CatalogTestDriver.file(job, 0, RoutingInterval.ALL, w(0), w(1), w(2));
    DataFile second =
        new DataFile(
            new FileId(job.attempt(), 0, 1),
            RoutingInterval.ALL,
            0,
            10,
            100,
            0,
            List.of(w(3), w(4), w(5)));
    s.commit(job, new TableChange.Replace(CatalogTestDriver.unpartitioned(first, second)));
    return first;
  }

  @Test
  void workersThatReturnGetTheirPlacesBackSoThatNothingIsCopied() {
    ClusterPlacement original = catalog.topology().placement();
    s.writeHashed("t", original, partitioned(Scheme.hash(List.of(DataType.BIGINT), 5)));
    List<FileId> disk0 = filesOfT(w(0));
    List<FileId> disk3 = filesOfT(w(3));
    s.kill(w(0));
    s.kill(w(3));
    catalog.call(new MembershipCatalogCommand.Rebalance(0));
    assertThat(catalog.topology().placement().members()).hasSize(3);

    s.join(spec(3, "m3"), disk3);
    s.join(spec(0, "m0"), disk0);

    assertThat(catalog.topology().placement()).isEqualTo(original);
    assertThat(catalog.call(new CatalogQuery.FindRepairs(99)).repairs()).isEmpty();
  }

  @Test
  void aFileIsGivenUpOnlyForHoldersThatHaveItsDeletionVectorToo() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    FileId younger = s.write("younger", w(0), w(1), w(2));
    FileId vector = s.deleteRow("t", w(0), w(1), w(2));
    catalog.call(new MembershipCatalogCommand.Drain(w(0), true));
    assertThat(dropSurplus(w(0), now(), file)).isZero();
    assertThat(catalog.call(new CatalogQuery.FindRepairs(9)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(vector, younger);
    repair();
    repair();
    assertThat(s.files("t").getFirst().readers()).containsExactly(w(1), w(2), w(3));
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker())).doesNotContainKey(w(0));
  }

  @Test
  void aDeletionVectorFollowsAThirdCopyThatWasListedAfterIt() {
    FileId file = s.write("t", w(0), w(1));
    s.deleteRow("t", w(0), w(1));
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(copies(w(2), now(), file))));

    repair();

    assertThat(s.files("t").getFirst().readers()).containsExactly(w(0), w(1), w(2));
  }

  @Test
  void aDeletionVectorThatOnlyTheHistoryKeepsFollowsItsFile() {
    FileId file = s.write("t", w(0), w(1), w(2));
    FileId past = s.deleteRow("t", w(0), w(1), w(2));
    s.deleteRow("t", w(0), w(1), w(2));
    IntStream.of(0, 1).forEach(i -> catalog.call(new MembershipCatalogCommand.Drain(w(i), true)));

    IntStream.range(0, 5).forEach(_ -> repair());

    assertThat(catalog.call(new CatalogQuery.FindHolders(List.of(file, past))))
        .allSatisfy(holders -> assertThat(holders).containsExactlyInAnyOrder(w(2), w(3), w(4)));
  }

  @Test
  void aWorkerThatIsLostForGoodKeepsNoDeletionVectorOnADrainedOne() {
    s.write("t", w(0), w(1), w(2));
    s.deleteRow("t", w(0), w(1), w(2));
    s.kill(w(0));
    catalog.call(new MembershipCatalogCommand.Rebalance(0));
    catalog.call(new MembershipCatalogCommand.Drain(w(1), true));
    IntStream.range(0, 4).forEach(_ -> repair());
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker())).doesNotContainKey(w(1));
    assertThat(s.files("t").getFirst().readers()).contains(w(2), w(3), w(4));
  }

  @Test
  void aHolderThatHasRestartedSinceItWasVerifiedDoesNotMakeAnotherSurplus() {
    FileId file = s.write("t", w(0), w(1), w(2), w(3));
    long verifiedAt = now();
    s.join(spec(0, "m0"), List.of(file));
    assertThat(dropSurplus(w(3), verifiedAt, file)).isZero();
    assertThat(dropSurplus(w(3), now(), file)).isOne();
  }

  @Test
  void anotherMachineStandsInForAMemberThatTakesNoCopy() {
    FileId file = s.write("t", w(0), w(1));
    WorkerId member = onlyRepair(List.of()).targets().getFirst();
    assertThat(onlyRepair(List.of(new CopyRoute(w(0), member))).targets())
        .as("while another source has not been tried")
        .containsExactly(member);
    var failed = List.of(new CopyRoute(w(0), member), new CopyRoute(w(1), member));
    WorkerId standIn = onlyRepair(failed).targets().getFirst();
    assertThat(standIn).isNotIn(w(0), w(1), member);
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(copies(standIn, now(), file))));
    assertThat(catalog.call(new CatalogQuery.FindRepairs(9, failed)).repairs()).isEmpty();
  }

  @Test
  void aLastCopyGoesToAnyMachineThatTakesItAndHoldsUpNoOtherFileIfNoneDoes() {
    FileId last = s.write("t", w(0), w(1));
    s.join(spec(1, "m1"), List.of());
    List<CopyRoute> failed = new ArrayList<>();
    onlyRepair(failed).targets().forEach(member -> failed.add(new CopyRoute(w(0), member)));
    List<WorkerId> others = onlyRepair(failed).targets();
    assertThat(others).hasSize(2).noneMatch(to -> failed.contains(new CopyRoute(w(0), to)));

    others.forEach(other -> failed.add(new CopyRoute(w(0), other)));
    FileId younger = s.write("younger", w(2), w(3));
    assertThat(catalog.call(new CatalogQuery.FindRepairs(9, failed)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(younger, last);
  }

  @Test
  void theFilesOfABackupOutlastBackupsThatFailAndLeaveADrainedWorker() {
    FileId saved = s.write("t", w(0), w(1), w(2));
    FileId vector = s.deleteRow("t", w(0), w(1), w(2));
    catalog.call(new ReplicaCatalogCommand.PinBackup(1));
    catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.of(1)));
    s.commit(s.start("t"), new TableChange.Drop());
    LongStream.range(2, 9)
        .forEach(failed -> catalog.call(new ReplicaCatalogCommand.PinBackup(failed)));
    catalog.call(new MembershipCatalogCommand.Drain(w(0), true));
    repair();
    repair();
    assertThat(garbage(w(1), List.of(saved, vector)).dead()).isEmpty();
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker()))
        .hasSize(3)
        .doesNotContainKey(w(0));
  }

  @Test
  void eachPageOfAnInventorySpeaksForItsRangeAndTheLastAdmitsTheWorker() {
    FileId kept = s.write("a", w(0), w(1));
    s.write("b", w(0), w(1));
    FileId found = s.write("c", w(1), w(2));
    s.write("d", w(0), w(1));
    long incarnation =
        catalog
            .call(new MembershipCatalogCommand.RegisterWorker(spec(0, "m0"), "again"))
            .incarnation();
    var first =
        new MembershipCatalogCommand.ReportInventory(
            w(0), incarnation, List.of(kept), Optional.empty(), Optional.of(found));
    var last =
        new MembershipCatalogCommand.ReportInventory(
            w(0), incarnation, List.of(found), Optional.of(found), Optional.empty());
    assertThat(catalog.call(first).serves()).isFalse();
    assertThat(catalog.call(last).serves()).isTrue();
    assertThat(List.of("a", "b", "c", "d"))
        .filteredOn(table -> holders(table).contains(w(0)))
        .containsExactly("a", "c");
  }

  private ReplicaRepairList.FileRepair onlyRepair(List<CopyRoute> failed) {
    var repairs = catalog.call(new CatalogQuery.FindRepairs(9, failed)).repairs();
    assertThat(repairs).hasSize(1);
    return repairs.getFirst();
  }

  private long now() {
    return catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
  }

  private int dropSurplus(WorkerId worker, long asOf, FileId file) {
    return catalog.call(
        new ReplicaCatalogCommand.DropSurplusReplicas(List.of(copies(worker, asOf, file))));
  }

  private List<FileId> filesOfT(WorkerId holder) {
    return s.files("t").stream()
        .filter(file -> file.holders().contains(holder))
        .map(DataFile::id)
        .toList();
  }

  private void repair() {
    ReplicaRepairList work = catalog.call(new CatalogQuery.FindRepairs(99));
    for (ReplicaRepairList.FileRepair repair : work.repairs()) {
      Function<WorkerId, ReplicaReport> report =
          worker -> copies(worker, work.asOf(), repair.file().id());
      catalog.call(
          new ReplicaCatalogCommand.AddReplicas(repair.targets().stream().map(report).toList()));
      catalog.call(
          new ReplicaCatalogCommand.DropSurplusReplicas(
              repair.surplus().stream().map(report).toList()));
    }
  }

  private ReplicaReport copies(WorkerId worker, long asOf, FileId file) {
    return new ReplicaReport(worker, s.worker(worker).incarnation(), asOf, List.of(file));
  }

  private GarbageFileList garbage(WorkerId worker, List<FileId> files) {
    return CatalogTestDriver.withoutHistory(catalog)
        .call(new CatalogQuery.FindGarbage(worker, 0, files));
  }

  private List<WorkerId> holders(String table) {
    return s.files(table).getFirst().holders();
  }
}
