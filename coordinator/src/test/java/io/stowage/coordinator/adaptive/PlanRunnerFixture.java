package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.dispatch.InheritedTasks;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.local.InProcessEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The job runner over workers in this process, with a map for a catalog that a test may tamper
 * with.
 */
final class PlanRunnerFixture implements AutoCloseable {
  /** Tables of a few rows stand for large ones here, so their jobs meet every worker. */
  static final OptimizerSettings SPREADING =
      OptimizerSettings.DEFAULT.with(new ExchangeWidthPolicy(4 << 20, 32));

  private static final long MEMORY = 256 << 20;

  final InProcessEngine engine;
  final Map<String, TableManifest> manifests = new HashMap<>();
  OptimizerSettings settings = SPREADING;
  AdaptiveThresholds limits = AdaptiveThresholds.of(MEMORY).withBriefWork(Duration.ZERO);

  volatile Consumer<Task> onTaskStart = _ -> {};
  DispatchClock clock = DispatchClock.REAL;
  Interceptor interceptor = (_, _, send) -> send.get();

  final ExchangeRequestBudget requests = new ExchangeRequestBudget();
  final WorkerLoadMonitor load = new WorkerLoadMonitor();

  /** The number of the latest attempt. */
  long attempts;

  /** An attempt whose work the next jobs adopt. */
  OptionalLong orphaned = OptionalLong.empty();

  /** Whether workers are not told that an attempt has ended, as when its coordinator dies. */
  boolean leavesOrphans;

  /** What the latest attempt has read and run. */
  Optional<AttemptDataTracker> lastAttempt = Optional.empty();

  private final ClusterTopology topology;

  /** Stands between the runner and the workers. */
  interface Interceptor {
    CompletableFuture<List<TaskOutcome>> run(
        Stage stage, List<Task> tasks, Supplier<CompletableFuture<List<TaskOutcome>>> send);
  }

  /** Runs a query, whose rows must be those of the naive plan, and its bytes no more. */
  FinishedJob runWithinBound(String sql) throws InterruptedException {
    OptimizerSettings given = settings;
    settings = given.with(PlannerMode.NAIVE).with(TransformationMode.OFF);
    FinishedJob naive = run(sql);
    settings = given;
    FinishedJob job = run(sql);
    assertThat(job.executed().metrics().naiveBytes())
        .as(sql)
        .isBetween(job.shuffled(), naive.shuffled());
    assertThat(job.rows().stream().sorted().toList())
        .as(sql)
        .isEqualTo(naive.rows().stream().sorted().toList());
    return job;
  }

  /**
   * A finished job: how it was planned at first, how it ran, and its rows as text if it wrote no
   * table.
   */
  record FinishedJob(JobPlan planned, ExecutedPlan executed, List<String> rows) {
    long shuffled() {
      return executed.metrics().counters().shuffledBytes();
    }
  }

  PlanRunnerFixture(Path folder, int workers, int cores) {
    this(folder, workers, cores, 1);
  }

  PlanRunnerFixture(Path folder, int workers, int cores, int perMachine) {
    engine = new InProcessEngine(folder, workers, cores, MEMORY);
    engine.observe(
        (stage, task) -> {
          onTaskStart.accept(task);
          return OperatorObserverFactory.NONE.of(stage, task);
        });
    List<WorkerSpec> specs =
        engine.workers().stream()
            .map(
                id ->
                    new WorkerSpec(
                        id,
                        NodeAddress.loopback(1),
                        engine
                            .workers()
                            .get(engine.workers().indexOf(id) / perMachine * perMachine)
                            .name(),
                        "",
                        cores,
                        MEMORY))
            .toList();
    SortedMap<WorkerId, RegisteredWorker> up = new TreeMap<>();
    specs.forEach(
        spec -> up.put(spec.id(), new RegisteredWorker(spec, 0, "", WorkerState.UP, false, 0)));
    topology = new ClusterTopology(1, up, List.of(), ClusterPlacement.over(specs), 1);
  }

  FinishedJob run(String sql) throws InterruptedException {
    TableLookup tables =
        TableLookup.of(manifests.values().stream().map(TableManifest::table).toList());
    LogicalQuery query =
        new StatementBinder(tables, topology.cluster(1, ColocationGroup.CLUSTER), Instant.EPOCH)
            .bind((SqlStatement.Planned) StatementParser.parseOne(sql));
    CheckedPlan checked =
        new Optimizer(tables, topology.cluster(1, ColocationGroup.CLUSTER), settings).plan(query);
    JobPlan plan = checked.plan();
    try (AttemptExecution execution = intercepted(engine.open(++attempts))) {
      AttemptDataTracker data = pinTables();
      lastAttempt = Optional.of(data);
      if (orphaned.isPresent()) {
        data.inherit(InheritedTasks.collect(execution, orphaned.getAsLong(), data.usableWorkers()));
      }
      ExecutedPlan executed =
          AdaptivePlanRunner.run(
              plan,
              new AdaptivePlanRunner.Context(
                  attempts,
                  execution,
                  data,
                  settings,
                  limits,
                  requests,
                  clock,
                  orphaned.isPresent() ? 1 << 24 : 0,
                  ExtraOperators.none(),
                  checked.plain().map(CheckedPlan::plan)));
      return switch (executed.output()) {
        case ExecutedPlanOutput.Rows rows -> new FinishedJob(plan, executed, read(rows, execution));
        case ExecutedPlanOutput.ExternalFiles _ -> throw new AssertionError("no sink was given");
        case ExecutedPlanOutput.Files(TableChange.TableContents contents) -> {
          publish(
              ((LogicalWrite) query.root().operator()).table(),
              contents,
              execution.finishCopies().join());
          yield new FinishedJob(plan, executed, List.of());
        }
      };
    }
  }

  AttemptDataTracker pinTables() {
    return new AttemptDataTracker(manifests, () -> topology);
  }

  FinishedJob runNaively(String sql) throws InterruptedException {
    OptimizerSettings own = settings;
    settings = own.with(PlannerMode.NAIVE);
    FinishedJob naive = run(sql);
    settings = own;
    return naive;
  }

  /** Changes what the catalog says of each of a table's files. */
  void changeFiles(String table, UnaryOperator<DataFile> change) {
    manifests.computeIfPresent(
        table,
        (_, manifest) ->
            new TableManifest(manifest.table(), manifest.files().stream().map(change).toList()));
  }

  /** Makes one table a second layout of another, whose fields it must have. */
  void useAsSecondLayout(String table, String layout, List<Value> omittedKeys) {
    TableManifest base = Objects.requireNonNull(manifests.get(table));
    TableManifest stored = Objects.requireNonNull(manifests.remove(layout));
    Table files = stored.table();
    List<Integer> fields = IntStream.range(0, files.fields().size()).boxed().toList();
    SecondLayout second =
        new SecondLayout(
            layout,
            fields,
            files.layout(),
            files.dataVersion(),
            files.statistics(),
            omittedKeys,
            0,
            0,
            false);
    manifests.put(
        table,
        new TableManifest(
            base.table().withSecondLayouts(List.of(second)),
            base.files(),
            Map.of(layout, new TableManifest.LayoutFiles(stored.files(), Set.of()))));
  }

  private void publish(String name, TableChange.TableContents contents, List<DataFile> copied) {
    Map<FileId, DataFile> latest =
        copied.stream().collect(Collectors.toMap(DataFile::id, file -> file));
    List<DataFile> files =
        contents.files().stream()
            .map(file -> file.heldBy(latest.getOrDefault(file.id(), file).holders()))
            .toList();
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    TableStatistics statistics =
        new TableStatistics(
            rows,
            files.stream().mapToLong(DataFile::rows).max().orElse(0),
            files.size(),
            contents.statistics());
    manifests.put(
        name,
        new TableManifest(
            new Table(
                name,
                contents.fields(),
                contents.layout(),
                attempts,
                attempts,
                contents.uniqueKeys(),
                statistics),
            files));
  }

  private static List<String> read(ExecutedPlanOutput.Rows rows, AttemptExecution execution) {
    List<DataType> types = rows.fields().stream().map(Field::type).toList();
    return rows.taskOutputs().stream()
        .flatMap(output -> execution.read(output, types, ResultRowFormat.VALUES))
        .flatMap(page -> RowPageCodec.decode(rows.fields(), page).stream())
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        i ->
                            row.get(i) instanceof Value.Null
                                ? "NULL"
                                : ValueTextFormat.format(types.get(i), row.get(i)))
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private AttemptExecution intercepted(AttemptExecution real) {
    return (AttemptExecution)
        Proxy.newProxyInstance(
            AttemptExecution.class.getClassLoader(),
            new Class<?>[] {AttemptExecution.class},
            (_, method, arguments) ->
                arguments != null && arguments[0] instanceof Stage stage
                    ? interceptor.run(
                        stage,
                        (List<Task>) arguments[1],
                        () -> real.run(stage, (List<Task>) arguments[1]))
                    : method.getName().equals("clusterLoad")
                        ? load
                        : leavesOrphans && method.getName().equals("close")
                            ? null
                            : method.invoke(real, arguments));
  }

  @Override
  public void close() {
    engine.close();
  }
}
