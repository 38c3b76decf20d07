package io.stowage.coordinator.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.membership.ClusterMembership;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker nodes, a coordinator's membership and its upkeep, over sockets and real files. */
class ReplicaMaintenanceTest {
  private static final RepairSettings QUICK =
      new RepairSettings(
          Duration.ZERO, Duration.ofHours(1), 1 << 30, 1 << 30, Duration.ofMillis(200));
  private static final List<Field> FIELDS = List.of(new Field("n", DataType.BIGINT));

  private final ClusterSecrets secrets = ClusterSecrets.generate();
  private final Catalog catalog = new InMemoryCatalog(InstantSource.system());
  private final RpcTransport transport = new RpcTransport(secrets);
  private final ClusterMembership membership =
      new ClusterMembership(catalog, transport, "c", "m", _ -> {});
  private final NodeAddress address =
      transport.serve(NodeAddress.loopback(0), membership.service());
  private final NativeEngine engine = new NativeEngine(membership.workers());
  private final Map<WorkerId, WorkerNode> nodes = new HashMap<>();
  private final Deque<Runnable> closers =
      new ArrayDeque<>(List.of(engine::close, membership::close, transport::close));
  @TempDir Path folder;

  @BeforeEach
  void startFourWorkers() {
    membership.start(address);
    closers.push(new ReplicaMaintenance(catalog, membership, QUICK, _ -> false)::close);
    IntStream.range(0, 4).forEach(i -> start(w(i)));
    await("four workers", () -> membership.topology().up().size() == 4);
  }

  @AfterEach
  void stop() {
    nodes.values().forEach(WorkerNode::close);
    closers.forEach(Runnable::run);
  }

  @Test
  void aDeadWorkersCopiesAreRebuiltAndOneThatOnlySeemedDeadComesBack() {
    write("t", new TablePartitioning.Unpartitioned(1));
    await("a third copy", () -> holders("t").size() == 3);
    WorkerId absent =
        IntStream.range(0, 4)
            .mapToObj(ReplicaMaintenanceTest::w)
            .filter(id -> !holders("t").contains(id))
            .findFirst()
            .orElseThrow();
    RegisteredWorker before = catalog.topology().worker(absent).orElseThrow();
    catalog.call(new MembershipCatalogCommand.DeclareWorkerDead(absent, before.incarnation()));
    await("a new incarnation", () -> catalog.topology().serves(absent));

    node(w(0)).close();
    await(
        "three live copies",
        () ->
            !catalog.topology().serves(w(0))
                && onDisk("t").containsAll(List.of(w(1), w(2), w(3)))
                && holders("t").contains(absent));
  }

  @Test
  void aFlippedBitAndAnEmptiedDiskAreMendedAndNewWorkersGetReplicatedTables() throws IOException {
    DataFile file = write("r", new TablePartitioning.Replicated());
    Path damaged = path(w(0), file);
    byte[] good = Files.readAllBytes(damaged);
    byte[] bad = good.clone();
    bad[bad.length / 2] ^= 1;
    Files.write(damaged, bad);
    await("copies everywhere", () -> holders("r").containsAll(List.of(w(1), w(2), w(3))));
    node(w(2)).close();
    Files.delete(path(w(2), file));
    start(w(2));
    start(w(4));

    await(
        "five good copies",
        () ->
            holders("r").size() == 5
                && onDisk("r").size() == 5
                && membership.workers().link(w(0)).verify(List.of(file)).join().isEmpty());
    assertThat(damaged).hasBinaryContent(good);
  }

  @Test
  void aDrainedWorkerAndAReplacedTableLeaveNoFilesAndAnOpenAttemptKeepsItsOwn() {
    DataFile replaced = write("t", new TablePartitioning.Unpartitioned(1));
    DataFile unpublished =
        writeFile(
                begin("u").attempt(), new Layout(new TablePartitioning.Unpartitioned(1), List.of()))
            .files()
            .getFirst();
    DataFile current = write("t", new TablePartitioning.Unpartitioned(1));
    catalog.call(new MembershipCatalogCommand.Drain(w(0), true));

    await("an empty worker", () -> !Files.exists(path(w(0), current)));
    assertThat(holders("t")).containsExactlyInAnyOrder(w(1), w(2), w(3));
    assertThat(onDisk("t")).containsExactlyInAnyOrder(w(1), w(2), w(3));
    assertThat(path(w(0), replaced)).doesNotExist();
    assertThat(path(w(0), unpublished)).exists();
  }

  @Test
  void aSecondWorkerOnARunningWorkersFolderDoesNotStart() {
    assertThatThrownBy(() -> start(w(9), folder.resolve("w0")))
        .hasMessageContaining("another worker is using");
  }

  private record Running(long job, long attempt) {}

  private Running begin(String table) {
    JobSubmission submission =
        new JobSubmission(
            UUID.randomUUID().toString(),
            membership.self(),
            Optional.empty(),
            SubmissionFingerprint.NONE,
            "admin",
            0,
            "write",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            Optional.empty());
    var recorded =
        (SubmitReply.Recorded)
            catalog.call(
                new JobCatalogCommand.Submit(
                    submission, Optional.of(new JobReadWriteSet(List.of(), Optional.of(table)))));
    return new Running(
        recorded.job().id(), ((BeginReply.Begun) recorded.beginReply().orElseThrow()).attempt());
  }

  /** Publishes a table of one file, on w0 and w1. */
  private DataFile write(String table, TablePartitioning partitioning) {
    Running job = begin(table);
    Layout layout = new Layout(partitioning, List.of());
    TaskReport report = writeFile(job.attempt(), layout);
    TableChange.TableContents contents =
        new TableChange.TableContents(
            FIELDS,
            layout,
            List.of(),
            List.of(report.summaries().getFirst().statistics()),
            report.files());
    assertThat(
            catalog.call(
                new JobCatalogCommand.Commit(
                    job.job(),
                    job.attempt(),
                    new TableChange.Replace(contents),
                    Map.of(),
                    JobMetrics.NONE)))
        .isInstanceOf(CommitReply.Published.class);
    return report.files().getFirst();
  }

  private TaskReport writeFile(long attempt, Layout layout) {
    Column n = new Column(1, "n", DataType.BIGINT);
    DeliveredProperties single = DeliveredProperties.unordered(Distribution.SINGLE);
    LogicalWrite write =
        new LogicalWrite("t", FIELDS, List.of(n), Optional.empty(), List.of(), List.of());
    PhysicalPlan numbers =
        new PhysicalPlan(new GenerateSeries(n, 0, 1, 1000), List.of(), single, DataSize.ZERO);
    PhysicalPlan plan =
        new PhysicalPlan(
            new TableWrite(write, layout, List.of()), List.of(numbers), single, DataSize.ZERO);
    Stage stage =
        new Stage(attempt, 0, plan, Optional.empty(), Map.of(), Map.of(), Optional.empty());
    Task task =
        new Task(
            0,
            w(0),
            0,
            Map.of(1, new TaskInput.Portion(0, 1)),
            List.of(new WriteDestination(RoutingInterval.ALL, 0, List.of(w(1)), List.of())));
    try (AttemptExecution execution = engine.open(attempt)) {
      return ((TaskOutcome.Done) execution.run(stage, List.of(task)).join().getFirst()).report();
    }
  }

  private static WorkerId w(int number) {
    return new WorkerId("w" + number);
  }

  private void start(WorkerId id) {
    start(id, folder.resolve(id.name()));
  }

  private void start(WorkerId id, Path data) {
    NodeAddress any = NodeAddress.loopback(0);
    nodes.put(
        id,
        WorkerNode.start(
            new WorkerConfig(
                id.name(),
                any,
                any,
                List.of(address),
                List.of(),
                "m-" + id,
                "",
                1,
                16 << 20,
                data,
                secrets)));
  }

  private WorkerNode node(WorkerId id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  private DataFile fileOf(String table) {
    return catalog.call(new CatalogQuery.ReadManifest(table)).orElseThrow().files().getFirst();
  }

  private List<WorkerId> holders(String table) {
    return fileOf(table).holders();
  }

  private List<WorkerId> onDisk(String table) {
    return nodes.keySet().stream().filter(id -> Files.exists(path(id, fileOf(table)))).toList();
  }

  private Path path(WorkerId id, DataFile file) {
    return folder.resolve(id.name()).resolve("files").resolve(file.id() + ".parquet");
  }

  private static void await(String what, BooleanSupplier condition) {
    for (int i = 0; i < 1200 && !condition.getAsBoolean(); i++) {
      LockSupport.parkNanos(50_000_000);
    }
    assertThat(condition.getAsBoolean()).as(what).isTrue();
  }
}
