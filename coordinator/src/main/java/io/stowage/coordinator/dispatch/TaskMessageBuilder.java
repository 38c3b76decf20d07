package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the stage and task messages that workers are sent, from the current locations of the
 * inputs.
 */
final class TaskMessageBuilder {
  private final long attempt;
  private final AttemptDataTracker data;
  private final Map<List<Object>, Common> common = new HashMap<>();
  private final Supplier<TaskPlacement> placements;
  private @Nullable Placed placed;
  private int nextTask;

  private record Placed(long topologyVersion, TaskPlacement placement) {}

  private record Common(Map<Integer, Integer> exchanges, List<Long> versions, Stage stage) {}

  TaskMessageBuilder(
      long attempt, AttemptDataTracker data, int firstTask, Supplier<TaskPlacement> placements) {
    this.placements = placements;
    this.attempt = attempt;
    this.data = data;
    this.nextTask = firstTask;
  }

  /**
   * The stage message for a worker's tasks that have the same cuts as this one. Workers get the
   * same object while its senders stay where they are, so that it is encoded once.
   */
  Stage stage(TaskExecution task, WorkerId worker) {
    StageExecution run = task.stage();
    Optional<Scheme> cuts = task.assignment().cuts();
    List<Object> key = List.of(run, task.node().part());
    Common known = common.get(key);
    Map<Integer, Integer> exchanges = known == null ? exchanges(task) : known.exchanges();
    List<Long> versions =
        exchanges.values().stream().map(id -> data.stage(id).outputsVersion()).toList();
    if (known == null || !known.versions().equals(versions)) {
      known = new Common(exchanges, versions, stage(run, cuts, exchanges, data::taskOutputs));
      common.put(key, known);
    }
    return data.links().countFrom(worker) == 0
        ? known.stage()
        : stage(run, cuts, exchanges, data.outputsFor(worker));
  }

  void forgetStages() {
    common.clear();
    placed = null;
  }

  /** {@code outputsOfStage} says where the tasks find the outputs of each stage. */
  private Stage stage(
      StageExecution run,
      Optional<Scheme> cuts,
      Map<Integer, Integer> exchanges,
      IntFunction<List<TaskOutput>> outputsOfStage) {
    Map<String, Stage.FieldsAndLayout> tables = new HashMap<>();
    PhysicalPlan plan = withStoredScans(run.planAsSent(), tables);
    Map<Integer, List<TaskOutput>> senders = new HashMap<>();
    exchanges.forEach(
        (node, stageId) ->
            senders.put(
                node,
                outputsOfStage.apply(stageId).stream()
                    .filter(output -> output.measure().rows() > 0)
                    .map(TaskOutput::asSender)
                    .toList()));
    return new Stage(attempt, run.id(), plan, cuts, tables, senders, run.sampling());
  }

  /**
   * Turns each scan of a second layout into a scan of a table of its own, and adds what every
   * scanned table's files look like to {@code tables}.
   */
  private PhysicalPlan withStoredScans(
      PhysicalPlan node, Map<String, Stage.FieldsAndLayout> tables) {
    if (!(node.operator() instanceof TableScan(Scan scan, List<RoutingInterval> wanted))) {
      return node.withInputs(
          node.inputs().stream().map(input -> withStoredScans(input, tables)).toList());
    }
    Table table = data.manifestOf(scan).table();
    tables.put(table.name(), new Stage.FieldsAndLayout(table.fields(), table.layout()));
    return new PhysicalPlan(
        new TableScan(data.asStored(scan), wanted), List.of(), node.delivered(), node.estimate());
  }

  /** Builds the tasks of one message. Its receivers often share their long lists of relays. */
  Function<TaskExecution, Task> tasksFor(WorkerId worker) {
    Map<AssignedInput, TaskInput> shared = new HashMap<>();
    Function<AssignedInput, TaskInput> source = input -> input.source(data.outputsFor(worker));
    return run -> {
      Map<Integer, TaskInput> sources = new HashMap<>();
      run.assignment()
          .inputs()
          .forEach(
              (node, input) ->
                  sources.put(
                      node,
                      input instanceof AssignedInput.SomeSenders
                          ? shared.computeIfAbsent(input, source)
                          : source.apply(input)));
      return task(run, worker, sources);
    };
  }

  private Task task(TaskExecution run, WorkerId worker, Map<Integer, TaskInput> sources) {
    Optional<ExternalOutput> external =
        data.externalSink()
            .filter(_ -> run.stage().plan().operator() instanceof TableWrite)
            .map(sink -> sink.outputOf(run.index()));
    List<WriteDestination> destinations =
        switch (run.stage().plan().operator()) {
          case TableWrite _ when external.isPresent() -> List.of();
          case TableWrite write ->
              placement()
                  .destinations(
                      write,
                      run.stage().assignments(),
                      run.index(),
                      worker,
                      data::isUsable,
                      isRecomputable(write));
          case DeletionVectorWrite _ ->
              placement()
                  .destinationsBeside(
                      ((TaskInput.Files) Objects.requireNonNull(sources.get(0))).files(),
                      worker,
                      data::isUsable);
          case PhysicalOperator _ -> List.of();
        };
    return new Task(
        nextTask++,
        worker,
        run.assignment().partition(),
        sources,
        destinations.stream().map(this::withSilentWorkersLast).toList(),
        external,
        run.isReported());
  }

  /** A placement remembers lists of all workers, which no single task should pay for. */
  private TaskPlacement placement() {
    if (placed == null || placed.topologyVersion() != data.topology().version()) {
      placed = new Placed(data.topology().version(), placements.get());
    }
    return placed.placement();
  }

  /** A silent member keeps its place in the copyset, but the task should not wait for its copy. */
  private WriteDestination withSilentWorkersLast(WriteDestination to) {
    Comparator<WorkerId> silentLast = Comparator.comparing(data::isSilent);
    return new WriteDestination(
        to.interval(),
        to.partition(),
        to.partitions(),
        to.copies().stream().sorted(silentLast).toList(),
        to.spares().stream().sorted(silentLast).toList(),
        to.policy());
  }

  /**
   * Whether a write's rows come from published tables that outlive it. Those of a COPY, of external
   * files or of VALUES do not, and nor do those that replace the table which they were read from.
   */
  private boolean isRecomputable(TableWrite write) {
    return !data.manifests().isEmpty()
        && data.manifests().stream()
            .allMatch(
                input ->
                    !input.table().isExternal()
                        && !input.table().name().equals(write.write().table())
                        && input.files().stream()
                            .limit(1)
                            .noneMatch(file -> file.id().attempt() == attempt));
  }

  /** The id of the materialized output that each exchange of such tasks reads, by node number. */
  private static Map<Integer, Integer> exchanges(TaskExecution like) {
    List<TaskExecution> runs =
        like.stage().runs().stream().filter(it -> it.node().part() == like.node().part()).toList();
    Map<Integer, Integer> exchanges = new TreeMap<>();
    for (TaskExecution run : runs) {
      run.assignment()
          .inputs()
          .forEach(
              (node, assignedInput) -> {
                if (assignedInput instanceof AssignedInput.AllSenders(int stageId)) {
                  exchanges.put(node, stageId);
                }
              });
    }
    return exchanges;
  }
}
