package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.contents;
import static io.stowage.catalog.client.CatalogTestDriver.file;
import static io.stowage.catalog.client.CatalogTestDriver.partitioned;
import static io.stowage.catalog.client.CatalogTestDriver.statistics;
import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.CatalogTestDriver.RunningJob;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each request is also sent twice, and to a replica that was loaded from a snapshot. */
class SecondLayoutCatalogTest {
  private static final Scheme SLICES = Scheme.hash(List.of(DataType.BIGINT), 5);
  private static final Layout HASHED = partitioned(SLICES);
  private static final TablePart IN_LAYOUT = new TablePart.InLayout("l");
  private static final TablePart REMAINDER = new TablePart.Remainder("l");

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 5);
  private final List<WorkerId> home =
      catalog.topology().placement().homeOfSlice(SLICES, 0).members();
  private final FileId first = driver.write("t", w(0), w(1), w(2));

  @Test
  void beginVerifiesALayoutsVersionAndPinsItsFiles() {
    FileId built = build();
    TableVersionAssumption planned = assumption();
    RunningJob reader = start(new JobReadWriteSet(List.of(planned), Optional.empty()));
    assertThat(reader.begun().inputs().values().iterator().next().part(IN_LAYOUT).files())
        .extracting(DataFile::id)
        .containsExactly(built);
    assertThat(driver.start("out", "t").begun().inputs().values())
        .as("what a job gets that does not read the layout")
        .allSatisfy(input -> assertThat(input.table().secondLayouts()).isEmpty());

    insert();
    assertThat(submit(new JobReadWriteSet(List.of(planned), Optional.empty())).beginReply())
        .containsInstanceOf(BeginReply.Begun.class);
    RunningJob refresh = start(JobPurpose.SECOND_LAYOUT);
    publish(refresh, extension(refresh));
    assertThat(submit(new JobReadWriteSet(List.of(planned), Optional.empty())).beginReply())
        .contains(new BeginReply.Stale(List.of("t")));
  }

  @Test
  void aDroppedLayoutsFilesAreGarbageOnceTheirReadersHaveEnded() {
    FileId built = build();
    long dataVersion = driver.table("t").dataVersion();
    RunningJob reader = start(new JobReadWriteSet(List.of(assumption()), Optional.empty()));
    publish(driver.start("t"), new TableChange.DropLayout("l"));
    assertThat(dead(first, built)).isEmpty();
    driver.cancel(reader.job());
    assertThat(dead(first, built)).containsExactly(built);
    assertThat(driver.table("t").dataVersion()).isEqualTo(dataVersion);
  }

  @Test
  void replacingATableEndsItsLayouts() {
    FileId built = build();
    driver.write("t", w(0), w(1));
    assertThat(summaries()).isEmpty();
    assertThat(dead(built)).containsExactly(built);
  }

  @Test
  void ofTwoBuildsOrRefreshesOfOneLayoutOnlyTheFirstIsPublished() {
    RunningJob lateBuild = start(JobPurpose.SECOND_LAYOUT);
    build();
    assertThat(driver.commit(lateBuild, building(lateBuild, 10)))
        .isInstanceOf(CommitReply.Conflict.class);
    insert();
    RunningJob early = start(JobPurpose.SECOND_LAYOUT);
    RunningJob late = start(JobPurpose.SECOND_LAYOUT);
    TableChange lateExtension = extension(late);
    publish(early, extension(early));
    assertThat(driver.commit(late, lateExtension)).isInstanceOf(CommitReply.Conflict.class);
    assertThat(layout().statistics().rows()).isEqualTo(20);
  }

  @Test
  void aBuildThatLostRowsIsRejected() {
    RunningJob job = start(JobPurpose.SECOND_LAYOUT);
    assertThatThrownBy(() -> driver.commit(job, building(job, 9)))
        .hasMessageContaining("the rows that were read");
  }

  @Test
  void aCompactionKeepsTheVersionsAndWhatALayoutCovers() {
    FileId second = insert();
    build();
    FileId third = insert();
    FileId fourth = insert();
    Table before = driver.table("t");
    RunningJob mixing = start(JobPurpose.COMPACTION);
    assertThat(driver.commit(mixing, merging(mixing, second, third)))
        .isInstanceOf(CommitReply.Conflict.class);

    RunningJob newer = start(JobPurpose.COMPACTION);
    publish(mixing, merging(mixing, first, second));
    publish(newer, merging(newer, third, fourth));
    assertThat(files(REMAINDER))
        .extracting(file -> file.id().attempt())
        .containsExactly(newer.attempt());
    assertThat(driver.table("t").dataVersion()).isEqualTo(before.dataVersion());
    assertThat(layout().version()).isEqualTo(before.secondLayout("l").version());
    assertThat(layout().remainderRows()).isEqualTo(20);
    assertThat(dead(first, second, third, fourth)).hasSize(4);
  }

  @Test
  void aCompactionWaitsForABuildAndNoInsertWaitsForEither() {
    FileId second = insert();
    RunningJob firstTry = start(JobPurpose.SECOND_LAYOUT);
    driver.begin(
        firstTry.job(), 1, JobReadWriteSet.forMaintenance(assumption(), JobPurpose.SECOND_LAYOUT));
    RunningJob compaction = start(JobPurpose.COMPACTION);
    assertThat(driver.commit(compaction, merging(compaction, first, second)))
        .isEqualTo(new CommitReply.Deferred(firstTry.job()));
    insert();
  }

  @Test
  void repairKeepsALayoutOnTheFirstTwoMembersOfItsCopysetThatServe() {
    FileId built = build();
    assertThat(repairsOf(built)).isEmpty();
    driver.kill(home.get(0));
    assertThat(repairsOf(built))
        .singleElement()
        .satisfies(repair -> assertThat(repair.targets()).containsExactly(home.get(2)));
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(report(home.get(2), built))));
    driver.join(driver.worker(home.get(0)).spec(), List.of(first, built));
    assertThat(repairsOf(built))
        .singleElement()
        .satisfies(repair -> assertThat(repair.surplus()).containsExactly(home.get(2)));
    long afterTheReturn = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
    var surplus =
        new ReplicaReport(
            home.get(2), driver.worker(home.get(2)).incarnation(), afterTheReturn, List.of(built));
    assertThat(catalog.call(new ReplicaCatalogCommand.DropSurplusReplicas(List.of(surplus))))
        .isOne();
  }

  @Test
  void aLayoutIsHiddenWhileItsHoldersAreAwayAndEmptiedOnceTheyAreGivenUp() {
    FileId built = build();
    driver.kill(home.get(0));
    driver.kill(home.get(1));
    catalog.call(new MembershipCatalogCommand.Rebalance(60_000));
    assertThat(driver.table("t").secondLayouts()).isEmpty();
    assertThat(summaries())
        .singleElement()
        .satisfies(summary -> assertThat(summary.minCopies()).isZero());
    assertThat(dead(built)).isEmpty();

    catalog.now += 60_000;
    catalog.call(new MembershipCatalogCommand.Rebalance(60_000));
    assertEmptied(built);
  }

  @Test
  void aLayoutIsEmptiedWhenTheLastReplicaOfAFileIsMissingOrDamaged() {
    FileId built = build();
    catalog.call(
        new ReplicaCatalogCommand.DropDamagedReplicas(List.of(report(home.get(0), built))));
    driver.join(driver.worker(home.get(1)).spec(), List.of(first));
    assertEmptied(built);

    publish(driver.start("t"), new TableChange.DropLayout("l"));
    FileId again = build();
    catalog.call(
        new ReplicaCatalogCommand.DropDamagedReplicas(
            List.of(report(home.get(0), again), report(home.get(1), again))));
    assertEmptied(again);
  }

  private void assertEmptied(FileId lost) {
    assertThat(layout().remainderRows()).isEqualTo(10);
    assertThat(files(IN_LAYOUT)).isEmpty();
    assertThat(driver.table("t").secondLayouts()).isEmpty();
    assertThat(dead(lost)).containsExactly(lost);
  }

  /** Adds the layout "l", as one file in the first slice. */
  private FileId build() {
    RunningJob job = start(JobPurpose.SECOND_LAYOUT);
    return publish(job, building(job, driver.table("t").statistics().rows()));
  }

  private FileId insert() {
    Table table = driver.table("t");
    RunningJob job = driver.start("t");
    return publish(
        job,
        new TableChange.Append(
            table.layoutVersion(),
            table.layout(),
            List.of(),
            statistics(0, 9),
            List.of(file(job, 0, RoutingInterval.ALL, w(0), w(1)))));
  }

  private TableChange building(RunningJob job, long rows) {
    return new TableChange.BuildLayout(
        "l",
        OptionalLong.empty(),
        List.of(0),
        List.of(),
        false,
        contents(HASHED, List.of(layoutFile(job, rows))),
        Optional.empty());
  }

  private TableChange extension(RunningJob job) {
    return new TableChange.ExtendLayout(
        "l",
        new TableChange.Append(
            layout().version(), HASHED, List.of(), statistics(0, 9), List.of(layoutFile(job, 10))));
  }

  private static TableChange merging(RunningJob job, FileId one, FileId other) {
    DataFile merged =
        new DataFile(
            new FileId(job.attempt(), 0, 0),
            RoutingInterval.ALL,
            0,
            20,
            150,
            0,
            List.of(w(0), w(1), w(2)));
    return new TableChange.Compact(Optional.empty(), List.of(one, other), List.of(merged));
  }

  private DataFile layoutFile(RunningJob job, long rows) {
    return new DataFile(
        new FileId(job.attempt(), 0, 0), SLICES.interval(0), 0, rows, 100, 0, home.subList(0, 2));
  }

  /** Commits a change, and returns the id that the attempt's first file has. */
  private FileId publish(RunningJob job, TableChange change) {
    assertThat(driver.commit(job, change)).isInstanceOf(CommitReply.Published.class);
    return new FileId(job.attempt(), 0, 0);
  }

  private RunningJob start(JobPurpose purpose) {
    return start(JobReadWriteSet.forMaintenance(assumption(), purpose));
  }

  private RunningJob start(JobReadWriteSet readWriteSet) {
    SubmitReply.Recorded recorded = submit(readWriteSet);
    var begun = (BeginReply.Begun) recorded.beginReply().orElseThrow();
    return new RunningJob(recorded.job().id(), begun.attempt(), begun);
  }

  private SubmitReply.Recorded submit(JobReadWriteSet readWriteSet) {
    return (SubmitReply.Recorded)
        catalog.call(
            new JobCatalogCommand.Submit(
                driver.submission("job", Optional.empty()), Optional.of(readWriteSet)));
  }

  /** That of a plan which reads the table with all its layouts and their remainders. */
  private TableVersionAssumption assumption() {
    Table table = driver.table("t");
    return new TableVersionAssumption(
        "t",
        table.layoutVersion(),
        OptionalLong.empty(),
        table.secondLayouts().stream()
            .collect(Collectors.toMap(SecondLayout::name, SecondLayout::version)));
  }

  private List<SecondLayoutSummary> summaries() {
    return catalog.call(new CatalogQuery.ListSecondLayouts(Optional.empty()));
  }

  private SecondLayout layout() {
    return summaries().getFirst().layout();
  }

  private List<DataFile> files(TablePart part) {
    return catalog.call(new CatalogQuery.ReadManifest("t")).orElseThrow().part(part).files();
  }

  private List<FileId> dead(FileId... files) {
    return CatalogTestDriver.withoutHistory(catalog)
        .call(new CatalogQuery.FindGarbage(w(0), 0, List.of(files)))
        .dead();
  }

  private List<ReplicaRepairList.FileRepair> repairsOf(FileId file) {
    return catalog.call(new CatalogQuery.FindRepairs(99)).repairs().stream()
        .filter(repair -> repair.file().id().equals(file))
        .toList();
  }

  private ReplicaReport report(WorkerId worker, FileId file) {
    return new ReplicaReport(
        worker, driver.worker(worker).incarnation(), file.attempt(), List.of(file));
  }
}
