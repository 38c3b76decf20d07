package io.stowage.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Fingerprint;
import io.stowage.catalog.job.Intent;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.JobCommand.Begin;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;

/** Drives a catalog the way coordinators and workers would. */
public final class Scenario {
  public static final List<Field> FIELDS = List.of(new Field("id", DataType.BIGINT));
  public static final Failure FAILURE = new Failure(SqlState.QUERY_CANCELED, "cancelled");

  public final Catalog catalog;
  public final CoordinatorId coordinator;

  /** A job that has begun. */
  public record Running(long job, long attempt, Beginning.Begun begun) {}

  /** Registers a coordinator, and workers w0, w1, ... with a core and a machine each. */
  public Scenario(Catalog catalog, int workers) {
    this.catalog = catalog;
    coordinator = coordinator("c0");
    IntStream.range(0, workers).forEach(i -> join(spec(i, "m" + i), List.of()));
  }

  public static WorkerId w(int number) {
    return new WorkerId("w" + number);
  }

  public static WorkerSpec spec(int number, String machine) {
    return new WorkerSpec(w(number), Address.loopback(7000 + number), machine, "", 1, 1 << 30);
  }

  public CoordinatorId coordinator(String name) {
    return catalog.call(
        new NodeCommand.RegisterCoordinator(name, Address.loopback(6000), "m0", token()));
  }

  public Worker join(WorkerSpec spec, List<FileId> inventory) {
    Worker joining = catalog.call(new NodeCommand.RegisterWorker(spec, token()));
    return catalog.call(
        new NodeCommand.ReportInventory(spec.id(), joining.incarnation(), inventory));
  }

  public Worker worker(WorkerId id) {
    return catalog.topology().worker(id).orElseThrow();
  }

  public void kill(WorkerId id) {
    catalog.call(new NodeCommand.DeclareWorkerDead(id, worker(id).incarnation()));
  }

  public Submission submission(String text, Optional<String> key) {
    return new Submission(
        token(),
        coordinator,
        key,
        new Fingerprint(Integer.toString(text.hashCode()), Optional.empty()),
        "admin",
        0,
        text,
        List.of(),
        false,
        Map.of("planner", "aware"),
        Optional.empty());
  }

  public Intent intent(String target, String... inputs) {
    return new Intent(
        Arrays.stream(inputs)
            .map(name -> new Assumption(name, table(name).layoutVersion(), OptionalLong.empty()))
            .toList(),
        Optional.of(target));
  }

  public Running start(String target, String... inputs) {
    var recorded =
        (Admission.Recorded)
            catalog.call(
                new JobCommand.Submit(
                    submission("write " + target, Optional.empty()),
                    Optional.of(intent(target, inputs))));
    var begun = (Beginning.Begun) recorded.beginning().orElseThrow();
    return new Running(recorded.job().id(), begun.attempt(), begun);
  }

  public Beginning begin(long job, int turn, Intent intent) {
    return catalog.call(new Begin(job, coordinator, turn, intent));
  }

  public Publication commit(Running job, Change change) {
    return catalog.call(
        new JobCommand.Commit(job.job(), job.attempt(), change, Map.of(), Figures.NONE));
  }

  public Job cancel(long job) {
    return catalog.call(
        new JobCommand.Abort(job, Optional.empty(), JobState.CANCELLED, FAILURE, Figures.NONE));
  }

  /** Creates or replaces an unpartitioned table of one file. */
  public FileId write(String table, WorkerId... holders) {
    Running job = start(table);
    DataFile file = file(job, 0, Interval.ALL, holders);
    assertThat(commit(job, new Change.Replace(loose(file))))
        .isInstanceOf(Publication.Published.class);
    return file.id();
  }

  /** Creates a table with one file at home in each of the placement's slices. */
  public void writeHashed(String table, Placement placement, Layout layout) {
    Running job = start(table);
    Scheme slices = ((Spread.Partitioned) layout.spread()).slices();
    List<DataFile> files =
        IntStream.range(0, slices.partitions())
            .mapToObj(
                i ->
                    file(job, i, slices.interval(i))
                        .heldBy(placement.homeOfSlice(slices, i).members()))
            .toList();
    assertThat(commit(job, new Change.Create(contents(layout, files))))
        .isInstanceOf(Publication.Published.class);
  }

  public Table table(String name) {
    return catalog.tables(List.of(name)).get(name);
  }

  public List<DataFile> files(String table) {
    return catalog.call(new Query.ReadManifest(table)).orElseThrow().files();
  }

  public static DataFile file(Running job, int task, Interval interval, WorkerId... holders) {
    return new DataFile(
        new FileId(job.attempt(), task, 0), interval, 0, 10, 100, -task, List.of(holders));
  }

  public static Layout partitioned(Scheme scheme) {
    return new Layout(new Spread.Partitioned(scheme, List.of(0), scheme), List.of());
  }

  public static Change.Contents loose(DataFile... files) {
    return contents(new Layout(new Spread.Unpartitioned(1), List.of()), List.of(files));
  }

  public static Change.Contents contents(Layout layout, List<DataFile> files) {
    return new Change.Contents(FIELDS, layout, List.of(List.of(0)), statistics(0, 9), files);
  }

  public static List<FieldStatistics> statistics(long min, long max) {
    return List.of(
        new FieldStatistics(0, 80, 10, new Value.Whole(min), new Value.Whole(max), List.of()));
  }

  private static String token() {
    return UUID.randomUUID().toString();
  }
}
