package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.FIELDS;
import static io.stowage.catalog.client.CatalogTestDriver.file;
import static io.stowage.catalog.client.CatalogTestDriver.partitioned;
import static io.stowage.catalog.client.CatalogTestDriver.spec;
import static io.stowage.catalog.client.CatalogTestDriver.statistics;
import static io.stowage.catalog.client.CatalogTestDriver.unpartitioned;
import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.ChangedFiles;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogCommitTest {
  private static final Routing.Range BY_ID =
      new Routing.Range(List.of(DataType.BIGINT), List.of(SortDirection.ASC));

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 3);

  @Test
  void twoWorkersOfOneMachineAreOneCopy() {
    s.join(spec(3, "m0"), List.of());
    CatalogTestDriver.RunningJob job = s.start("t");
    DataFile file = file(job, 0, RoutingInterval.ALL, w(0), w(3));

    assertThat(s.commit(job, new TableChange.Create(unpartitioned(file))))
        .isEqualTo(new CommitReply.TooFewReplicas(List.of(file.id())));
    assertThat(catalog.allTables()).isEmpty();
  }

  private TableChange.ChangeRows patchThatKeepsAllOfANewTable() {
    Optional<Recipe> recipe =
        Optional.of(new Recipe("plan", List.of(-1L), List.of(new Recipe.Input(1, 2))));
    CatalogTestDriver.RunningJob job = s.start("t");
    s.commit(
        job,
        new TableChange.Create(
            unpartitioned(file(job, 0, RoutingInterval.ALL, w(0), w(1))).withRecipe(recipe)));
    Table table = s.table("t");
    var nothing =
        new TableChange.Append(
            table.layoutVersion(), table.layout(), List.of(), statistics(0, 9), List.of());
    return new TableChange.ChangeRows(nothing, List.of(), List.of(), List.of(), List.of(), recipe);
  }

  @Test
  void aTransactionNeedsTwoCopiesOfTheFilesThatItsPatchKept() {
    TableChange.ChangeRows patch = patchThatKeepsAllOfANewTable();
    long transaction = catalog.call(new WorkspaceCommand.OpenWorkspace("own", s.coordinator));
    s.scope = Optional.of(new SessionScope(0, transaction));
    assertThat(s.commit(s.start("t", "t"), patch)).isInstanceOf(CommitReply.Published.class);
    assertThat(s.commit(s.start("t"), patch.added())).isInstanceOf(CommitReply.Published.class);
    s.kill(w(0));
    var commit =
        new JobCatalogCommand.RunSchemaCommand(
            s.submission("COMMIT", Optional.empty()), new SchemaCommand.CommitTransaction());

    assertThatThrownBy(() -> catalog.call(commit)).hasMessageContaining("two live machines");
  }

  @Test
  void aPatchNeedsTwoCopiesOfTheFilesThatItKeeps() {
    TableChange.ChangeRows patch = patchThatKeepsAllOfANewTable();
    assertThat(s.commit(s.start("t", "t"), patch)).isInstanceOf(CommitReply.Published.class);
    assertThat(s.table("t").recipe()).isEqualTo(patch.recipe());
    assertThat(s.table("t").wasPatched()).isTrue();

    CatalogTestDriver.RunningJob late = s.start("t", "t");
    s.kill(w(0));

    assertThat(s.commit(late, patch)).isInstanceOf(CommitReply.Conflict.class);
  }

  @Test
  void aFileThatNoHolderCanReadIsKeptButEndsTheRecipe() {
    TableChange.ChangeRows patch = patchThatKeepsAllOfANewTable();
    DataFile file = s.files("t").getFirst();
    CatalogTestDriver.RunningJob late = s.start("t", "t");

    var _ =
        catalog.call(
            new ReplicaCatalogCommand.DropDamagedReplicas(
                List.of(
                    new ReplicaReport(
                            w(0),
                            s.worker(w(0)).incarnation(),
                            catalog.call(new CatalogQuery.ListLiveAttempts()).asOf(),
                            List.of(file.id()))
                        .asIntactNowhere())));

    assertThat(s.files("t")).containsExactly(file);
    assertThat(s.table("t").recipe()).isEmpty();
    assertThat(s.commit(late, patch)).isInstanceOf(CommitReply.Conflict.class);
  }

  @Test
  void receiptsOfDeadOrRestartedWorkersDoNotCount() {
    CatalogTestDriver.RunningJob job = s.start("t");
    TableChange change =
        new TableChange.Create(unpartitioned(file(job, 0, RoutingInterval.ALL, w(0), w(1), w(2))));
    long before = s.worker(w(1)).incarnation();
    s.kill(w(0));
    long after = s.join(spec(1, "m1"), List.of()).incarnation();
    Function<Long, CommitReply> commit =
        incarnation ->
            catalog.call(
                new JobCatalogCommand.Commit(
                    job.job(), job.attempt(), change, Map.of(w(1), incarnation), JobMetrics.NONE));

    assertThat(s.commit(job, change)).isInstanceOf(CommitReply.TooFewReplicas.class);
    assertThat(commit.apply(before)).isInstanceOf(CommitReply.TooFewReplicas.class);
    assertThat(commit.apply(after)).isInstanceOf(CommitReply.Published.class);
    assertThat(s.files("t").getFirst().holders()).containsExactly(w(1), w(2));
  }

  @Test
  void concurrentAppendsAllLandAndDefeatWhateverWouldLoseThem() {
    s.write("t", w(0), w(1));
    Table before = s.table("t");
    CatalogTestDriver.RunningJob replace = s.start("t", "t");
    CatalogTestDriver.RunningJob rewrite = s.start("t", "t");
    for (CatalogTestDriver.RunningJob job : List.of(s.start("t"), s.start("t"))) {
      s.commit(
          job,
          new TableChange.Append(
              before.layoutVersion(),
              before.layout(),
              List.of(List.of(0)),
              statistics(10, 19),
              List.of(file(job, 0, RoutingInterval.ALL, w(1), w(2)))));
    }

    assertThat(s.commit(replace, new TableChange.Replace(unpartitioned())))
        .isInstanceOf(CommitReply.Conflict.class);
    assertThat(
            s.commit(
                rewrite,
                new TableChange.Rewrite(
                    before.layoutVersion(),
                    before.dataVersion(),
                    before.layout(),
                    List.of(),
                    List.of())))
        .isInstanceOf(CommitReply.Conflict.class);
    assertThat(s.commit(s.start("t"), new TableChange.Create(unpartitioned())))
        .isInstanceOf(CommitReply.Conflict.class);
    Table after = s.table("t");
    assertThat(after.layoutVersion()).isEqualTo(before.layoutVersion());
    assertThat(after.uniqueKeys()).isEmpty();
    assertThat(after.statistics())
        .isEqualTo(
            new TableStatistics(
                30,
                30,
                3,
                List.of(
                    new FieldStatistics(
                        0, 240, 20, new Value.Whole(0), new Value.Whole(19), List.of()))));
  }

  @Test
  void theFirstWriteClosesAnOpenSchemeAndTheSecondMustFollowIt() {
    s.commit(
        s.start("t"),
        new TableChange.Create(
            TableChange.TableContents.empty(FIELDS, partitioned(Scheme.open(BY_ID, 2)))));
    long open = s.table("t").layoutVersion();
    CatalogTestDriver.RunningJob first = s.start("t");
    CatalogTestDriver.RunningJob second = s.start("t");

    s.commit(first, append(first, open, range(5)));
    assertThat(s.commit(second, append(second, open, range(7))))
        .isInstanceOf(CommitReply.Conflict.class);
    assertThatThrownBy(
            () -> s.commit(second, append(second, s.table("t").layoutVersion(), range(7))))
        .hasMessageContaining("another layout");
    assertThat(s.table("t").layout()).isEqualTo(partitioned(range(5)));
  }

  @Test
  void aChangeOfLayoutKeepsTheThirdCopy() {
    s.write("t", w(0), w(1), w(2));
    assertThat(rewrite(s.start("t", "t"), w(1), w(2)))
        .isInstanceOf(CommitReply.TooFewReplicas.class);
    assertThat(rewrite(startAsSystem(), w(1), w(2))).isInstanceOf(CommitReply.TooFewReplicas.class);
    assertThat(rewrite(startAsSystem(), w(0), w(1), w(2)))
        .isInstanceOf(CommitReply.Published.class);
  }

  @Test
  void withTwoMachinesUpOnlyAUserChangesTheLayoutOfATableWithThreeCopies() {
    s.write("t", w(0), w(1), w(2));
    catalog.topology().workers().keySet().stream()
        .filter(worker -> !List.of(w(1), w(2)).contains(worker))
        .forEach(s::kill);
    assertThat(rewrite(startAsSystem(), w(1), w(2))).isInstanceOf(CommitReply.TooFewReplicas.class);
    assertThat(rewrite(s.start("t", "t"), w(1), w(2))).isInstanceOf(CommitReply.Published.class);
  }

  private CatalogTestDriver.RunningJob startAsSystem() {
    s.user = UserIdentity.SYSTEM.name();
    CatalogTestDriver.RunningJob job = s.start("t", "t");
    s.user = UserIdentity.ADMIN.name();
    return job;
  }

  private CommitReply rewrite(CatalogTestDriver.RunningJob job, WorkerId... holders) {
    Table before = s.table("t");
    return s.commit(
        job,
        new TableChange.Rewrite(
            before.layoutVersion(),
            before.dataVersion(),
            before.layout(),
            List.of(),
            List.of(file(job, 0, RoutingInterval.ALL, holders))));
  }

  @Test
  void aSplitKeepsTheOtherPartitionsFiles() {
    s.writeHashed("t", catalog.topology().placement(), partitioned(range(5)));
    Table before = s.table("t");
    List<DataFile> old = s.files("t");
    Scheme split = range(2, 5);
    CatalogTestDriver.RunningJob job = s.start("t", "t");
    DataFile half = file(job, 0, split.interval(1), w(0), w(1), w(2));
    BiFunction<List<DataFile>, List<DataFile>, CommitReply> rewrite =
        (kept, written) ->
            s.commit(
                job,
                new TableChange.Rewrite(
                    before.layoutVersion(),
                    before.dataVersion(),
                    partitioned(split),
                    kept.stream().map(DataFile::id).toList(),
                    written));

    assertThatThrownBy(() -> rewrite.apply(old, List.of()))
        .hasMessageContaining("within one partition");
    assertThatThrownBy(() -> rewrite.apply(List.of(), List.of(half)))
        .hasMessageContaining("number of its rows");
    assertThat(rewrite.apply(List.of(old.getLast()), List.of(half)))
        .isInstanceOf(CommitReply.Published.class);

    assertThat(s.files("t")).containsExactly(half, old.getLast());
    assertThat(s.table("t").layoutVersion()).isGreaterThan(before.layoutVersion());
    assertThat(catalog.call(new CatalogQuery.ListPartitions("t")))
        .extracting(PartitionSummary::index, PartitionSummary::rows)
        .containsExactly(tuple(1, 10L), tuple(2, 10L));
    assertThat(
            CatalogTestDriver.withoutHistory(catalog)
                .call(
                    new CatalogQuery.FindGarbage(w(0), 0, old.stream().map(DataFile::id).toList()))
                .dead())
        .containsExactly(old.getFirst().id());
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker()))
        .isEqualTo(Map.of(w(0), 2L, w(1), 2L, w(2), 2L));
  }

  private static TableChange append(
      CatalogTestDriver.RunningJob job, long layoutVersion, Scheme scheme) {
    return new TableChange.Append(
        layoutVersion,
        partitioned(scheme),
        List.of(),
        statistics(0, 9),
        List.of(file(job, 0, scheme.interval(1), w(0), w(1))));
  }

  private static Scheme range(long... bounds) {
    return Scheme.of(
        BY_ID,
        LongStream.of(bounds).mapToObj(bound -> RoutingPoint.of(new Value.Whole(bound))).toList());
  }

  @Test
  void aStagedCommitHasTheFilesOfItsOwnRoundOrIsRejected() {
    CatalogTestDriver.RunningJob job = s.start("t");
    List<DataFile> files =
        IntStream.range(0, 3)
            .mapToObj(task -> file(job, task, RoutingInterval.ALL, w(0), w(1)))
            .toList();
    var commit =
        new JobCatalogCommand.Commit(
            job.job(),
            job.attempt(),
            new TableChange.Create(unpartitioned()),
            Map.of(),
            JobMetrics.NONE);
    var late =
        new JobCatalogCommand.StageFiles(
            job.attempt(), 1, 1, new ChangedFiles(files.subList(2, 3), List.of(), List.of()));
    catalog.call(late);
    catalog.call(
        new JobCatalogCommand.StageFiles(
            job.attempt(), 2, 0, new ChangedFiles(files.subList(0, 1), List.of(), List.of())));
    assertThat(catalog.call(late)).isFalse();
    var staged = new JobCatalogCommand.CommitStaged(commit, 2, 2);
    assertThatThrownBy(() -> catalog.call(staged)).hasMessageContaining("without all its files");

    catalog.call(
        new JobCatalogCommand.StageFiles(
            job.attempt(), 2, 1, new ChangedFiles(files.subList(1, 2), List.of(), List.of())));
    assertThat(catalog.call(staged)).isInstanceOf(CommitReply.Published.class);
    assertThat(s.files("t")).isEqualTo(files.subList(0, 2));
  }
}
