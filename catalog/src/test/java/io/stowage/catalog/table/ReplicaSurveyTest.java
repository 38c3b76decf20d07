package io.stowage.catalog.table;

import static io.stowage.catalog.client.CatalogTestDriver.spec;
import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.paging.BytePager;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.model.access.Privilege;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The survey that remembers must agree with one that starts afresh, with all long lists of files on
 * disk.
 */
class ReplicaSurveyTest {
  private static final int ALL = 10_000;

  private final InMemoryCatalog catalog = new InMemoryCatalog(InstantSource.system());

  @TempDir Path folder;

  @BeforeEach
  void pageEverything() {
    var _ = BytePager.startIn(folder, 0);
  }

  @AfterEach
  void stopPaging() {
    var _ = BytePager.startIn(Objects.requireNonNull(folder.getParent()));
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "5, 2", "9, 3", "20, 4"})
  void findsWhatAFreshSurveyFindsAfterAnyEvents(int firstWorkers, long seed) throws IOException {
    var s = new CatalogTestDriver(catalog, firstWorkers);
    var random = new Random(seed);
    writeHashed(s, "wide", 300);
    s.addLayout("wide", "second", catalog.topology().placement());
    writeHashed(s, "changed", 40);
    s.deleteRow("changed", s.files("changed").getFirst().holders().toArray(WorkerId[]::new));
    CatalogTestDriver.RunningJob job = s.start("everywhere");
    s.commit(
        job,
        new TableChange.Create(
            CatalogTestDriver.contents(
                new Layout(new TablePartitioning.Replicated(), List.of()),
                List.of(CatalogTestDriver.file(job, 0, RoutingInterval.ALL, w(0), w(1))))));
    s.write("anywhere", w(0), w(1));

    for (int step = 0, workers = firstWorkers; step < 80; step++) {
      int worker = random.nextInt(workers);
      switch (random.nextInt(10)) {
        case 0 -> s.kill(w(worker));
        case 1 -> catalog.call(new MembershipCatalogCommand.Rebalance(0));
        case 2, 3 ->
            s.join(
                spec(worker, "m" + worker), random.nextInt(3) > 0 ? filesOf(w(worker)) : List.of());
        case 4 -> s.join(spec(workers, "m" + workers++), List.of());
        case 5 -> catalog.call(new MembershipCatalogCommand.Drain(w(worker), random.nextBoolean()));
        default -> repair(s, find(ALL));
      }
      assertThat(find(ALL))
          .as("step " + step)
          .isEqualTo(reloaded().read(new CatalogQuery.FindRepairs(ALL)).repairs());
    }
  }

  /** It examines only the files that a new version has added or given up. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void andWhileATableChangesBesideItsReaders(long seed) throws IOException {
    var s = new CatalogTestDriver(catalog, 6);
    var random = new Random(seed);
    writeHashed(s, "t", 12);
    List<Long> readers = new ArrayList<>();
    for (int step = 0; step < 120; step++) {
      int worker = random.nextInt(6);
      switch (random.nextInt(9)) {
        case 0 -> s.kill(w(worker));
        case 1, 2 -> s.join(spec(worker, "m" + worker), filesOf(w(worker)));
        case 3 -> readers.add(s.start("copy" + step, "t").job());
        case 4 -> {
          readers.forEach(s::cancel);
          readers.clear();
        }
        case 5 -> repair(s, find(ALL));
        default -> replaceSomeFiles(s, random);
      }
      if (random.nextBoolean()) {
        assertThat(find(ALL))
            .as("step " + step)
            .isEqualTo(reloaded().read(new CatalogQuery.FindRepairs(ALL)).repairs());
      }
    }
  }

  /** Adds two files on any workers, and drops up to two. */
  private static void replaceSomeFiles(CatalogTestDriver s, Random random) {
    Table table = s.table("t");
    List<DataFile> old = s.files("t");
    CatalogTestDriver.RunningJob job = s.start("t", "t");
    List<DataFile> added = new ArrayList<>();
    for (int task = 0; task < 2; task++) {
      WorkerId[] holders =
          random
              .ints(0, 6)
              .distinct()
              .limit(3)
              .mapToObj(CatalogTestDriver::w)
              .toArray(WorkerId[]::new);
      added.add(
          CatalogTestDriver.file(
              job, task, old.get(random.nextInt(old.size())).interval(), holders));
    }
    var rows =
        new TableChange.Append(
            table.layoutVersion(),
            table.layout(),
            List.of(),
            CatalogTestDriver.statistics(0, 9),
            added);
    List<FileId> dropped =
        random
            .ints(random.nextInt(3), 0, old.size())
            .distinct()
            .mapToObj(i -> old.get(i).id())
            .toList();
    s.commit(
        job,
        new TableChange.ChangeRows(rows, List.of(), dropped, List.of(), List.of(Privilege.DELETE)));
  }

  @Test
  void aShortListHasWorkForEveryReceiver() {
    var s = new CatalogTestDriver(catalog, 24);
    writeHashed(s, "t", 20 * catalog.topology().placement().homes().size());
    assertThat(catalog.call(new CatalogQuery.SumReplicaBytesByWorker()))
        .containsEntry(w(3), 21 * 20 * 100L);
    s.kill(w(3));
    catalog.call(new MembershipCatalogCommand.Rebalance(0));

    assertThat(find(42).stream().map(repair -> repair.targets().getFirst()).distinct()).hasSize(21);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "4, 4"})
  void aLargeTableThatKeepsChangingHidesNoOtherTablesMissingCopy(int workers, int holders) {
    var s = new CatalogTestDriver(catalog, workers);
    // A surplus copy does not put its table first, as a missing one does.
    FileId waiting =
        s.write(
            "small",
            IntStream.range(0, holders).mapToObj(CatalogTestDriver::w).toArray(WorkerId[]::new));
    CatalogTestDriver.RunningJob job = s.start("large");
    DataFile[] files =
        IntStream.range(0, ReplicaSurvey.NEW_FILES_PER_CALL)
            .mapToObj(i -> CatalogTestDriver.file(job, i, RoutingInterval.ALL, w(0), w(1), w(2)))
            .toArray(DataFile[]::new);
    s.commit(job, new TableChange.Create(CatalogTestDriver.unpartitioned(files)));
    var _ = find(ALL);
    s.deleteRow("large", w(0), w(1), w(2));
    assertThat(find(ALL)).extracting(repair -> repair.file().id()).containsExactly(waiting);
  }

  @Test
  void aNewLeaderSeesAMissingCopyAtOnceAmongLargeHealthyTables() throws IOException {
    var s = new CatalogTestDriver(catalog, 3);
    List<FileId> lacking = new ArrayList<>();
    for (int table = 0; table < 3; table++) {
      lacking.add(s.write("t" + table, w(0), w(1)));
      writeLarge(s, "t" + table + "large", ReplicaSurvey.NEW_FILES_PER_CALL / 2);
    }
    assertThat(reloaded().read(new CatalogQuery.FindRepairs(ALL)).repairs())
        .extracting(repair -> repair.file().id())
        .isEqualTo(lacking);
  }

  @Test
  void andOneOfAFileThatOnlyTheHistoryKeeps() throws IOException {
    var s = new CatalogTestDriver(catalog, 3);
    writeLarge(s, "large", ReplicaSurvey.NEW_FILES_PER_CALL);
    FileId lacking = s.write("t", w(0), w(1));
    s.commit(s.start("large"), new TableChange.Truncate());
    s.commit(s.start("t"), new TableChange.Truncate());
    assertThat(reloaded().read(new CatalogQuery.FindRepairs(ALL)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(lacking);
  }

  @Test
  void andOneOfASecondLayout() throws IOException {
    var s = new CatalogTestDriver(catalog, 3);
    writeLarge(s, "earlier", ReplicaSurvey.NEW_FILES_PER_CALL / 2);
    writeHashed(s, "t", 1);
    CatalogTestDriver.RunningJob job = s.start("t", "t");
    DataFile lacking =
        CatalogTestDriver.file(job, 0, s.files("t").getFirst().interval(), w(0), w(1));
    s.commit(
        job,
        new TableChange.BuildLayout(
            "second",
            OptionalLong.empty(),
            List.of(0),
            List.of(),
            false,
            CatalogTestDriver.contents(s.table("t").layout(), List.of(lacking)),
            Optional.empty()));
    var damaged =
        new ReplicaReport(
            w(1), s.worker(w(1)).incarnation(), Long.MAX_VALUE, List.of(lacking.id()));
    catalog.call(new ReplicaCatalogCommand.DropDamagedReplicas(List.of(damaged)));
    writeLarge(s, "later", ReplicaSurvey.NEW_FILES_PER_CALL / 2);
    assertThat(reloaded().read(new CatalogQuery.FindRepairs(ALL)).repairs())
        .extracting(repair -> repair.file().id())
        .containsExactly(lacking.id());
  }

  private static void writeLarge(CatalogTestDriver s, String table, int count) {
    CatalogTestDriver.RunningJob job = s.start(table);
    DataFile[] files =
        IntStream.range(0, count)
            .mapToObj(i -> CatalogTestDriver.file(job, i, RoutingInterval.ALL, w(0), w(1), w(2)))
            .toArray(DataFile[]::new);
    s.commit(job, new TableChange.Create(CatalogTestDriver.unpartitioned(files)));
  }

  @Test
  void aLongInventoryHasTheSameEffectInPages() {
    var s = new CatalogTestDriver(catalog, 3);
    List<FileId> files =
        IntStream.range(0, 1200).mapToObj(i -> s.write("t" + i, w(0), w(1), w(2))).toList();
    List<FileId> kept = Lists.partition(files, 3).stream().map(List::getLast).toList();

    assertThat(s.join(spec(0, "m0"), kept).serves()).isTrue();
    assertThat(filesOf(w(0))).isEqualTo(kept);
  }

  @Test
  void onlyTheHoldersOfADroppedTableAreToldToLookForGarbage() {
    var s = new CatalogTestDriver(catalog, 4);
    FileId file = s.write("t", w(0), w(1), w(2));
    long since = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf() + 1;
    s.write("t", w(0), w(1), w(2));

    assertThat(
            CatalogTestDriver.withoutHistory(catalog)
                .call(new CatalogQuery.FindGarbage(w(2), since, List.of()))
                .suspects())
        .contains(file.attempt());
    assertThat(
            CatalogTestDriver.withoutHistory(catalog)
                .call(new CatalogQuery.FindGarbage(w(3), since, List.of()))
                .suspects())
        .isEmpty();
  }

  private void writeHashed(CatalogTestDriver s, String table, int slices) {
    s.writeHashed(
        table,
        catalog.topology().placement(),
        CatalogTestDriver.partitioned(Scheme.hash(List.of(DataType.BIGINT), slices)));
  }

  private List<ReplicaRepairList.FileRepair> find(int limit) {
    return catalog.call(new CatalogQuery.FindRepairs(limit)).repairs();
  }

  private void repair(CatalogTestDriver s, List<ReplicaRepairList.FileRepair> repairs) {
    for (ReplicaRepairList.FileRepair repair : repairs) {
      Function<WorkerId, ReplicaReport> report =
          worker ->
              new ReplicaReport(
                  worker,
                  s.worker(worker).incarnation(),
                  Long.MAX_VALUE,
                  List.of(repair.file().id()));
      catalog.call(
          new ReplicaCatalogCommand.AddReplicas(repair.targets().stream().map(report).toList()));
      catalog.call(
          new ReplicaCatalogCommand.DropSurplusReplicas(
              repair.surplus().stream().map(report).toList()));
      repair
          .surplus()
          .forEach(
              worker ->
                  catalog.call(new ReplicaCatalogCommand.ConfirmDiscarded(report.apply(worker))));
    }
  }

  private List<FileId> filesOf(WorkerId worker) {
    return catalog.call(new CatalogQuery.ListLiveFiles(Optional.empty())).stream()
        .filter(file -> file.holders().contains(worker))
        .map(DataFile::id)
        .toList();
  }

  private CatalogState reloaded() throws IOException {
    var snapshot = new ByteArrayOutputStream();
    catalog.image().writeTo(snapshot);
    return new CatalogState(
        CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
  }
}
