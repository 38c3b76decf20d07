package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.coordinator.adaptive.AdaptivePlanRunner;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.adaptive.FinishedStageListener;
import io.stowage.coordinator.adaptive.ResultPartReader;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.coordinator.copyin.CopyInputLoader;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.dispatch.InheritedTasks;
import io.stowage.coordinator.dispatch.LaterHolders;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.progress.PlanReport;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The context in which one attempt runs its plans: its pinned inputs, and its session with the
 * execution engine.
 */
public final class AttemptContext implements AutoCloseable {
  /** Adopted outputs keep their ids, so each attempt that adopts has a range of its own. */
  private static final int TASK_IDS_PER_TURN = 1 << 24;

  private static final int MOST_TURNS_ADOPTED = 100;

  private Optional<JobAttempt> orphaned = Optional.empty();
  private int firstTaskOfTurn;
  private OptionalLong mirrorAffinity = OptionalLong.empty();
  private final List<DataFile> laterFiles = new ArrayList<>();
  private final Set<ExternalTable> externalTables = ConcurrentHashMap.newKeySet();
  private volatile List<String> outsideSources = List.of();
  private final long attempt;
  private final Map<String, TableManifest> inputs;
  private final LaterHolders holders;
  private final ExecutionEngine engine;
  private final AttemptExecution execution;
  private final Supplier<ClusterTopology> topologies;
  private final ClusterTopology topologyAtStart;
  private final ExchangeRequestBudget requests;
  private final JobMetricsCollector metrics;
  private final Set<AttemptDataTracker.FileReplica> damaged = new HashSet<>();
  private Optional<PinnedInputs> pinnedInputs = Optional.empty();
  private Optional<SubpartitionDependency> dependency = Optional.empty();
  private Optional<ExternalSink> sink = Optional.empty();
  private List<WrittenObject> writtenOutside = List.of();

  public AttemptContext(
      long attempt,
      Map<String, TableManifest> inputs,
      Catalog catalog,
      ExecutionEngine engine,
      Supplier<ClusterTopology> topologies,
      ExchangeRequestBudget requests,
      JobMetricsCollector metrics) {
    this.attempt = attempt;
    this.inputs = inputs;
    this.holders =
        new LaterHolders(
            inputs.values(), files -> catalog.call(new CatalogQuery.FindHolders(files)));
    this.engine = number -> metrics.timeline().watching(engine.open(number));
    this.execution = this.engine.open(attempt);
    this.topologies = topologies;
    this.topologyAtStart = topologies.get();
    this.requests = requests;
    this.metrics = metrics;
  }

  /** A number for an attempt that writes nothing, and of which the catalog is not told. */
  public static long unlistedAttempt() {
    return ThreadLocalRandom.current()
        .nextLong(ExecutionEngine.FIRST_UNLISTED_ATTEMPT, Long.MAX_VALUE);
  }

  /**
   * Makes this the successor of an attempt whose coordinator died. Its first plan adopts that work.
   */
  public void succeed(JobAttempt former) {
    metrics.retried();
    orphaned = Optional.of(former).filter(_ -> former.turn() < MOST_TURNS_ADOPTED);
    firstTaskOfTurn = orphaned.isPresent() ? (former.turn() + 1) * TASK_IDS_PER_TURN : 0;
  }

  /** Lets a statement that changes no existing table run on a mirror of its group. */
  public void allowMirrorsFor(SqlStatement statement, UserIdentity user) {
    if (statement instanceof SqlStatement.CreateTableAs || statement.writes().isEmpty()) {
      mirrorAffinity = OptionalLong.of(user.name().hashCode());
    }
  }

  public void listFrom(PinnedInputs tables) {
    pinnedInputs = Optional.of(tables);
  }

  /** For a statement that lists its tables' files piece by piece. Only a job has them. */
  PinnedInputs pinnedInputs() {
    return pinnedInputs.orElseThrow();
  }

  public long attempt() {
    return attempt;
  }

  public AttemptExecution execution() {
    return execution;
  }

  public ClusterTopology topologyAtStart() {
    return topologyAtStart;
  }

  /** The workers that serve, but that other attempts have lately had to give up. */
  Set<WorkerId> recentlyUnreachable() {
    return Set.copyOf(
        execution
            .clusterLoad()
            .recentlyUnreachable(
                worker ->
                    topologyAtStart.worker(worker).map(RegisteredWorker::incarnation).orElse(-1L)));
  }

  /** The replicas that tasks have relied on, although the catalog did not list them. */
  public List<AttemptDataTracker.FileReplica> unlistedReplicas() {
    return holders.unlisted().toList();
  }

  /** The replicas that tasks found missing or damaged. */
  public Set<AttemptDataTracker.FileReplica> damaged() {
    return Set.copyOf(damaged);
  }

  /** The inputs' own data files and deletion vectors, which nothing could build again. */
  public Stream<DataFile> tableFiles() {
    return Stream.concat(
            inputs.values().stream().flatMap(input -> input.files().stream()), laterFiles.stream())
        .flatMap(DataFile::storedFiles);
  }

  /** Notes files that an input has gained since Begin, and that the attempt reads too. */
  void alsoRead(List<DataFile> files) {
    laterFiles.addAll(files);
  }

  /**
   * The heap that the pinned tables and the plan take. A definition is read twice, for planning and
   * at Begin. A finished plan keeps at most a quarter of what it took to make.
   */
  public long inputBytes() {
    return metrics.planBytes() / 4
        + inputs.values().stream()
            .mapToLong(
                input ->
                    2 * MetadataSize.of(input.table())
                        + input.allFiles().mapToLong(MetadataSize::of).sum())
            .sum();
  }

  List<TableManifest> inputs() {
    return List.copyOf(inputs.values());
  }

  TableManifest input(String table) {
    return Objects.requireNonNull(inputs.get(table), () -> "table " + table + " is not pinned");
  }

  Optional<Table> pinned(String table) {
    return Optional.ofNullable(inputs.get(table)).map(TableManifest::table);
  }

  JobMetricsCollector metrics() {
    return metrics;
  }

  /** What was measured of the plan that ran last, which was planned as {@code checked}. */
  PlanReport report(CheckedPlan checked, TableLookup tables) {
    return metrics.latestRun().orElseThrow().report().plannedAs(checked, tables);
  }

  CopyInputLoader load(CopyInputSpool spool, List<Field> fields) {
    return new CopyInputLoader(spool, fields, attempt, execution, topologies);
  }

  /** Runs a plan over the pinned tables. */
  ExecutedPlan run(PlanWithReplanSettings plan) throws InterruptedException {
    return run(plan, inputs, attempt, execution, 0, FinishedStageListener.NONE);
  }

  /** Runs a plan in place of one that may have run long ago, wherever the files are by now. */
  ExecutedPlan runInstead(PlanWithReplanSettings plan) throws InterruptedException {
    var _ = holders.refresh();
    return run(plan, List.of(), TASK_IDS_PER_TURN / 2, FinishedStageListener.NONE);
  }

  /** Likewise, with {@code input} in place of the pinned table of its name. */
  ExecutedPlan runReplacingInput(
      PlanWithReplanSettings plan, TableManifest input, FinishedStageListener listener)
      throws InterruptedException {
    return run(plan, List.of(input), 0, listener);
  }

  private Map<String, TableManifest> inputsWith(List<TableManifest> others) {
    Map<String, TableManifest> manifests = new HashMap<>(inputs);
    others.forEach(input -> manifests.put(input.table().name(), input));
    return manifests;
  }

  /** Runs a plan over the pinned tables, and one that the attempt has made itself. */
  ExecutedPlan run(PlanWithReplanSettings plan, TableManifest input, int firstTask)
      throws InterruptedException {
    return run(plan, List.of(input), firstTask, FinishedStageListener.NONE);
  }

  ExecutedPlan run(
      PlanWithReplanSettings plan,
      List<TableManifest> others,
      int firstTask,
      FinishedStageListener listener)
      throws InterruptedException {
    return run(plan, inputsWith(others), attempt, execution, firstTask, listener);
  }

  /**
   * Runs a small query that prepares the attempt's real work, such as finding a median, and returns
   * its rows.
   */
  List<List<Value>> runSideQuery(PlanWithReplanSettings plan, TableManifest input)
      throws InterruptedException {
    return runSideQuery(plan, List.of(input), _ -> {}, Stream::toList);
  }

  /** Likewise, but returns up to so many different rows. Their bytes count as a result's. */
  List<List<Value>> fetchDistinctRows(
      PlanWithReplanSettings plan, List<TableManifest> others, int most)
      throws InterruptedException {
    return runSideQuery(
        plan.distinctInEachTask(most),
        others,
        page -> metrics.fetched(page.values().size()),
        rows -> rows.distinct().limit(most).toList());
  }

  private List<List<Value>> runSideQuery(
      PlanWithReplanSettings plan,
      List<TableManifest> others,
      Consumer<EncodedResultRows> fetched,
      Function<Stream<List<Value>>, List<List<Value>>> collector)
      throws InterruptedException {
    long aside = unlistedAttempt();
    try (AttemptExecution own = engine.open(aside)) {
      var result =
          (ExecutedPlanOutput.Rows)
              run(plan, inputsWith(others), aside, own, 0, FinishedStageListener.NONE).output();
      return collector.apply(
          ResultPartReader.partsOf(result, own, ResultRowFormat.VALUES).stream()
              .flatMap(Supplier::get)
              .peek(fetched)
              .flatMap(page -> RowPageCodec.decode(result.fields(), page).stream()));
    }
  }

  /** Runs one stage that exchanges nothing, as the given tasks, and returns their reports. */
  List<TaskReport> runStage(PhysicalPlan plan, List<TaskAssignment> tasks, TableManifest input)
      throws InterruptedException {
    AttemptDataTracker data =
        new AttemptDataTracker(Map.of(input.table().name(), input), topologies);
    TaskDispatcher dispatcher =
        new TaskDispatcher(
            attempt,
            execution,
            data,
            requests,
            DispatchClock.REAL,
            0,
            metrics.startRun(new JobPlan(new LinkedHashMap<>(), plan), data.tables()));
    StageExecution stage = new StageExecution(0, plan, Optional.empty(), tasks);
    try {
      dispatcher.run(List.of(stage), ExchangeRelayPlan.Limits.NONE);
    } finally {
      damaged.addAll(data.damaged());
    }
    metrics.ran(
        JobMetrics.ofLocalWork(
            stage.reports().stream()
                .map(TaskReport::counters)
                .reduce(TaskCounters.ZERO, TaskCounters::plus),
            stage.output().rows(),
            dispatcher.retries(),
            dispatcher.workers()));
    return stage.reports();
  }

  private ExecutedPlan run(
      PlanWithReplanSettings plan,
      Map<String, TableManifest> manifests,
      long number,
      AttemptExecution on,
      int firstTask,
      FinishedStageListener listener)
      throws InterruptedException {
    AttemptDataTracker data =
        new AttemptDataTracker(manifests, plan.external(), plan.group(), topologies, holders);
    data.setMirrorAffinity(mirrorAffinity);
    sink = plan.external().sink();
    externalTables.addAll(plan.external().tables().values());
    if (orphaned.isPresent() && number == attempt && firstTask == 0) {
      data.inherit(InheritedTasks.collect(on, orphaned.get().number(), data.usableWorkers()));
      orphaned = Optional.empty();
    }
    try {
      ExecutedPlan executed =
          AdaptivePlanRunner.run(
              plan.checked().plan(),
              new AdaptivePlanRunner.Context(
                  number,
                  on,
                  data,
                  plan.settings(),
                  plan.thresholds(),
                  requests,
                  DispatchClock.REAL,
                  firstTaskOfTurn + firstTask,
                  plan.extras(),
                  plan.checked().plain().map(CheckedPlan::plan)),
              listener,
              metrics.startRun(plan.checked().plan(), data.tables()));
      metrics.ran(executed.metrics());
      if (executed.output()
          instanceof ExecutedPlanOutput.ExternalFiles(List<WrittenObject> objects)) {
        writtenOutside = objects;
      }
      return executed;
    } catch (WorkersUnavailableException | FullRunNeeded e) {
      metrics.wasted(data.shuffledBytes());
      throw e;
    } catch (StowageException e) {
      StowageException error = plan.external().meaningOf(e);
      if (error.state() == SqlState.FALSE_FILE_CLAIM) {
        metrics.wasted(data.shuffledBytes());
      }
      throw error;
    } finally {

      damaged.addAll(data.damaged());
    }
  }

  /** As in {@link io.stowage.catalog.job.KeptResult}. */
  public List<String> outsideSources() {
    return outsideSources;
  }

  void noteOutsideSources(List<String> sources) {
    outsideSources = sources;
  }

  /** Empty if its change depends on all rows of its target, or on none. */
  public Optional<SubpartitionDependency> dependency() {
    return dependency;
  }

  void noteDependency(Optional<SubpartitionDependency> onTarget) {
    dependency = onTarget;
  }

  /** Where the attempt has written outside the cluster, if it has. */
  public Optional<ExternalSink> sink() {
    return sink;
  }

  /** The files in its {@link #sink}, which are yet to be published. */
  public List<WrittenObject> writtenOutside() {
    return writtenOutside;
  }

  @Override
  public void close() {
    execution.close();
    externalTables.forEach(ExternalTable::release);
  }
}
