package io.stowage.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand.Begin;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;

/** Drives a catalog the way coordinators and workers would. */
public final class CatalogTestDriver {
  public static final List<Field> FIELDS = List.of(new Field("id", DataType.BIGINT));
  public static final JobFailure FAILURE = new JobFailure(SqlState.QUERY_CANCELED, "cancelled");

  public final Catalog catalog;
  private final SoftwareRelease release;
  public final CoordinatorId coordinator;

  /** The built-in user who sends the next jobs. */
  public String user = "admin";

  /** That of the jobs which are submitted from now on. */
  public Optional<SessionScope> scope = Optional.empty();

  /** A job that has begun. */
  public record RunningJob(long job, long attempt, BeginReply.Begun begun) {}

  /** Registers a coordinator, and workers w0, w1, ... with a core and a machine each. */
  public CatalogTestDriver(Catalog catalog, int workers) {
    this(catalog, workers, SoftwareRelease.CURRENT);
  }

  /** Likewise, as nodes of this release. */
  public CatalogTestDriver(Catalog catalog, int workers, SoftwareRelease release) {
    this.catalog = catalog;
    this.release = release;
    coordinator = coordinator("c0");
    IntStream.range(0, workers).forEach(i -> join(spec(i, "m" + i), List.of()));
  }

  /** Evicts all kept versions, so that only tables and pins keep files. Returns its argument. */
  public static Catalog withoutHistory(Catalog catalog) {
    catalog.call(new HistoryCatalogCommand.EvictHistory(Map.of(), 0));
    return catalog;
  }

  public static WorkerId w(int number) {
    return new WorkerId("w" + number);
  }

  public static WorkerSpec spec(int number, String machine) {
    return new WorkerSpec(w(number), NodeAddress.loopback(7000 + number), machine, "", 1, 1 << 30);
  }

  public CoordinatorId coordinator(String name) {
    return catalog.call(
        new MembershipCatalogCommand.RegisterCoordinator(
            name, NodeAddress.loopback(6000), "m0", token(), release));
  }

  public RegisteredWorker join(WorkerSpec spec, List<FileId> inventory) {
    var running =
        new WorkerSpec(
            spec.id(),
            spec.address(),
            spec.machine(),
            spec.rack(),
            spec.cores(),
            spec.memory(),
            release);
    RegisteredWorker joining =
        catalog.call(new MembershipCatalogCommand.RegisterWorker(running, token()));
    return catalog.call(
        new MembershipCatalogCommand.ReportInventory(spec.id(), joining.incarnation(), inventory));
  }

  public RegisteredWorker worker(WorkerId id) {
    return catalog.topology().worker(id).orElseThrow();
  }

  public void kill(WorkerId id) {
    catalog.call(new MembershipCatalogCommand.DeclareWorkerDead(id, worker(id).incarnation()));
  }

  public JobSubmission submission(String text, Optional<String> key) {
    return new JobSubmission(
        token(),
        coordinator,
        key,
        SubmissionFingerprint.ofStatement(Integer.toString(text.hashCode())),
        user,
        0,
        text,
        List.of(),
        false,
        Map.of("planner", "aware"),
        Optional.empty(),
        scope);
  }

  public JobReadWriteSet intent(String target, String... inputs) {
    return new JobReadWriteSet(
        Arrays.stream(inputs)
            .map(
                name ->
                    new TableVersionAssumption(
                        name, table(name).layoutVersion(), OptionalLong.empty()))
            .toList(),
        Optional.of(target));
  }

  /**
   * Adds a second layout of all rows to a table that {@link #writeHashed} made. It has one file in
   * each slice, on the first two members of the slice's home.
   */
  public void addLayout(String table, String name, ClusterPlacement placement) {
    Layout layout = table(table).layout();
    RunningJob job = start(table, table);
    List<DataFile> files =
        filesAtHome(job, placement, layout).stream()
            .map(file -> file.heldBy(file.holders().subList(0, Copyset.SAFE_COPIES)))
            .toList();
    var build =
        new TableChange.BuildLayout(
            name,
            OptionalLong.empty(),
            List.of(0),
            List.of(Value.NULL),
            false,
            contents(layout, files),
            Optional.empty());
    assertThat(commit(job, build)).isInstanceOf(CommitReply.Published.class);
  }

  /** Appends one file in each slice to a table that {@link #writeHashed} made. */
  public void appendHashed(String table, ClusterPlacement placement) {
    Table before = table(table);
    RunningJob job = start(table);
    var append =
        new TableChange.Append(
            before.layoutVersion(),
            before.layout(),
            List.of(),
            statistics(0, 9),
            filesAtHome(job, placement, before.layout()));
    assertThat(commit(job, append)).isInstanceOf(CommitReply.Published.class);
  }

  public RunningJob start(String target, String... inputs) {
    var recorded =
        (SubmitReply.Recorded)
            catalog.call(
                new JobCatalogCommand.Submit(
                    submission("write " + target, Optional.empty()),
                    Optional.of(intent(target, inputs))));
    var begun = (BeginReply.Begun) recorded.beginReply().orElseThrow();
    return new RunningJob(recorded.job().id(), begun.attempt(), begun);
  }

  public BeginReply begin(long job, int turn, JobReadWriteSet readWriteSet) {
    return catalog.call(new Begin(job, coordinator, turn, readWriteSet));
  }

  public CommitReply commit(RunningJob job, TableChange change) {
    return catalog.call(
        new JobCatalogCommand.Commit(job.job(), job.attempt(), change, Map.of(), JobMetrics.NONE));
  }

  /** Runs a command that must succeed. */
  public void run(SchemaCommand command) {
    var reply =
        (SubmitReply.Recorded)
            catalog.call(
                new JobCatalogCommand.RunSchemaCommand(
                    submission(command.toString(), Optional.empty()),
                    command,
                    NameResolution.PUBLIC));
    assertThat(reply.job().failure()).isEmpty();
  }

  /** A name for the present version of a table, which outlasts its changes. */
  public String asOfNow(String table) {
    return new PastTableName(table, true, table(table).dataVersion()).toString();
  }

  public JobRecord cancel(long job) {
    return catalog.call(
        new JobCatalogCommand.Abort(
            job, Optional.empty(), JobState.CANCELLED, FAILURE, JobMetrics.NONE));
  }

  /** Creates or replaces an unpartitioned table of one file. */
  public FileId write(String table, WorkerId... holders) {
    RunningJob job = start(table);
    DataFile file = file(job, 0, RoutingInterval.ALL, holders);
    assertThat(commit(job, new TableChange.Replace(unpartitioned(file))))
        .isInstanceOf(CommitReply.Published.class);
    return file.id();
  }

  /** Creates a table with one file at home in each of the placement's slices. */
  public void writeHashed(String table, ClusterPlacement placement, Layout layout) {
    RunningJob job = start(table);
    assertThat(
            commit(
                job, new TableChange.Create(contents(layout, filesAtHome(job, placement, layout)))))
        .isInstanceOf(CommitReply.Published.class);
  }

  private static List<DataFile> filesAtHome(
      RunningJob job, ClusterPlacement placement, Layout layout) {
    Scheme slices = ((TablePartitioning.Partitioned) layout.partitioning()).slices();
    return IntStream.range(0, slices.partitions())
        .mapToObj(
            i ->
                file(job, i, slices.interval(i)).heldBy(placement.homeOfSlice(slices, i).members()))
        .toList();
  }

  /** Deletes one more row of a table's first file, with a vector on these workers. */
  public FileId deleteRow(String table, WorkerId... holders) {
    Table before = table(table);
    DataFile data = files(table).getFirst();
    RunningJob job = start(table, table);
    var vector =
        new DataFile(
            new FileId(job.attempt(), 0, 0),
            data.interval(),
            0,
            data.deletedRows() + 1,
            9,
            0,
            List.of(holders));
    var change =
        new TableChange.ChangeRows(
            new TableChange.Append(
                before.layoutVersion(), before.layout(), List.of(), statistics(0, 9), List.of()),
            List.of(new TableChange.ChangeRows.Deletion(data.id(), vector)),
            List.of(),
            List.of(),
            List.of(Privilege.DELETE));
    assertThat(commit(job, change)).isInstanceOf(CommitReply.Published.class);
    return vector.id();
  }

  public Table table(String name) {
    var need = new RequiredPrivilege(name, RequiredPrivilege.Right.SELECT);
    return TableLookup.of(
            catalog.call(new CatalogQuery.ReadTables(UserIdentity.ADMIN, List.of(need))).tables())
        .get(name);
  }

  public List<DataFile> files(String table) {
    return catalog.call(new CatalogQuery.ReadManifest(table)).orElseThrow().files();
  }

  public static DataFile file(
      RunningJob job, int task, RoutingInterval interval, WorkerId... holders) {
    return new DataFile(
        new FileId(job.attempt(), task, 0), interval, 0, 10, 100, -task, List.of(holders));
  }

  public static Layout partitioned(Scheme scheme) {
    return new Layout(new TablePartitioning.Partitioned(scheme, List.of(0), scheme), List.of());
  }

  public static TableChange.TableContents unpartitioned(DataFile... files) {
    return contents(new Layout(new TablePartitioning.Unpartitioned(1), List.of()), List.of(files));
  }

  public static TableChange.TableContents contents(Layout layout, List<DataFile> files) {
    return new TableChange.TableContents(
        FIELDS, layout, List.of(List.of(0)), statistics(0, 9), files);
  }

  public static List<FieldStatistics> statistics(long min, long max) {
    return List.of(
        new FieldStatistics(0, 80, 10, new Value.Whole(min), new Value.Whole(max), List.of()));
  }

  private static String token() {
    return UUID.randomUUID().toString();
  }
}
