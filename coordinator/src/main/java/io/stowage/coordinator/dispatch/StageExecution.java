package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.JobFootprint;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkEstimate;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.scheduler.StageNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One stage of an attempt: its task assignments, and the state of each. */
public final class StageExecution {
  private final int id;
  private final PhysicalPlan plan;
  private final Optional<Stage.Sampling> sampling;
  private final List<TaskAssignment> assignments;
  private final List<TaskExecution> runs;
  private final StageNode<TaskExecution> node;
  private final boolean usesNetwork;
  private final boolean receivesPartitions;
  private final boolean sharesWork;
  private final double workPerRow;
  private long outputsVersion;
  private int reportedTasks;
  private DataSize reportedOutput = DataSize.ZERO;
  private TaskCounters reportedCounters = TaskCounters.ZERO;
  private PhysicalPlan planAsSent;
  private List<TaskOutput> taskOutputs = List.of();
  private boolean retried;
  private boolean onlyForwards;
  private boolean isJoinedInPlace;
  private LongPredicate budget = _ -> false;

  public StageExecution(
      int id,
      PhysicalPlan plan,
      Optional<Stage.Sampling> sampling,
      List<TaskAssignment> assignments) {
    this.id = id;
    this.plan = plan;
    this.planAsSent = plan;
    this.sampling = sampling;
    this.assignments = assignments;
    this.runs =
        IntStream.range(0, assignments.size())
            .mapToObj(index -> new TaskExecution(this, index, assignments.get(index)))
            .toList();
    // Tasks share a few schemes, each of which is costly to hash.
    Map<Optional<Scheme>, Integer> parts = new HashMap<>();
    IdentityHashMap<@Nullable Scheme, Integer> known = new IdentityHashMap<>();
    this.node =
        new StageNode<>(
            runs,
            run ->
                known.computeIfAbsent(
                    run.assignment().cuts().orElse(null),
                    _ -> parts.computeIfAbsent(run.assignment().cuts(), _ -> parts.size())));
    this.workPerRow = WorkEstimate.perRow(plan);
    this.usesNetwork =
        plan.nodes()
            .map(PhysicalPlan::operator)
            .anyMatch(it -> it instanceof Exchange || it.writesFiles());
    this.receivesPartitions =
        plan.nodes()
            .anyMatch(
                it ->
                    it.operator() instanceof Exchange(ExchangeKind kind)
                        && !(kind instanceof ExchangeKind.Broadcast));
    this.sharesWork =
        plan.nodes()
            .anyMatch(
                it ->
                    it.operator() instanceof Exchange(ExchangeKind.Broadcast _)
                        || it.distribution() instanceof Distribution.Replicated);
  }

  public int id() {
    return id;
  }

  public PhysicalPlan plan() {
    return plan;
  }

  public Optional<Stage.Sampling> sampling() {
    return sampling;
  }

  public List<TaskAssignment> assignments() {
    return assignments;
  }

  /** The first report of each task. Valid once the stage has finished. */
  public List<TaskReport> reports() {
    return runs.stream().map(TaskExecution::report).toList();
  }

  /** Where each task's output is, or was before it was lost. Valid once the stage has finished. */
  public List<TaskOutput> taskOutputs() {
    if (taskOutputs.isEmpty()) {
      taskOutputs = runs.stream().map(TaskExecution::output).toList();
    }
    return taskOutputs;
  }

  /** What the tasks that have reported so far have made. */
  public DataSize output() {
    return reportedOutput;
  }

  /** Whether any task ran elsewhere than planned, or more than once. */
  public boolean hadRetries() {
    return retried;
  }

  /** Lets tasks move to other workers although that costs bytes, as long as those are granted. */
  public void payFrom(LongPredicate grants) {
    budget = grants;
  }

  /** Says that its outputs are to meet other rows where they lie, so only a fault moves a task. */
  public void markJoinedInPlace() {
    isJoinedInPlace = true;
  }

  boolean isJoinedInPlace() {
    return isJoinedInPlace;
  }

  /** A second layout lies on only two members of a copyset, and nobody waits for it. */
  boolean writesSecondLayout() {
    return plan.operator() instanceof TableWrite write
        && SecondLayout.isStoredName(write.write().table());
  }

  /** If it reads nothing but exchanges, gives the tasks of crowded workers to idle ones. */
  void leaveCrowdedWorkers(JobFootprint footprint) {
    if (isJoinedInPlace
        || writesSecondLayout()
        || !assignments.stream()
            .flatMap(task -> task.inputs().values().stream())
            .allMatch(AssignedInput.AllSenders.class::isInstance)) {
      return;
    }
    Map<WorkerId, WorkerId> helpers =
        footprint.helpersFor(runs.stream().map(TaskExecution::plannedWorker).distinct().toList());
    for (TaskExecution run : runs) {
      Optional.ofNullable(helpers.get(run.plannedWorker())).ifPresent(run::planOn);
    }
  }

  boolean tryMoveMore(long bytes) {
    return bytes == 0 || budget.test(bytes);
  }

  /** Whether every task has reported once. */
  boolean isFinished() {
    return reportedTasks == runs.size();
  }

  void taskReported(TaskReport first) {
    reportedTasks++;
    reportedOutput = reportedOutput.plus(first.output());
    reportedCounters = reportedCounters.plus(first.counters());
  }

  int reportedTasks() {
    return reportedTasks;
  }

  TaskCounters reportedCounters() {
    return reportedCounters;
  }

  double workPerRow() {
    return workPerRow;
  }

  StageNode<TaskExecution> node() {
    return node;
  }

  /**
   * Whether the tasks of one message share a broadcast, or the hash table of a replicated input.
   */
  boolean sharesWork() {
    return sharesWork;
  }

  /** Whether each task is to copy an output to just the worker that it prefers. */
  boolean onlyForwards() {
    return onlyForwards;
  }

  /** Whether its tasks download rows or send copies of files. */
  boolean usesNetwork() {
    return usesNetwork;
  }

  /** Whether each task downloads rows of its own. */
  boolean receivesPartitions() {
    return receivesPartitions;
  }

  /** The plan, in which exchanges that have relays read those. */
  PhysicalPlan planAsSent() {
    return planAsSent;
  }

  /** The tasks that read from all senders of an exchange, by the exchange's node number. */
  Map<Integer, List<TaskExecution>> receivers() {
    Map<Integer, List<TaskExecution>> receivers = new TreeMap<>();
    for (TaskExecution run : runs) {
      run.assignment()
          .inputs()
          .forEach(
              (node, assignedInput) -> {
                if (assignedInput instanceof AssignedInput.AllSenders) {
                  receivers.computeIfAbsent(node, _ -> new ArrayList<>()).add(run);
                }
              });
    }
    return receivers;
  }

  /**
   * Makes an exchange read from relays instead of its senders, and returns the stage of those
   * relays.
   */
  StageExecution reroute(
      int node, List<TaskExecution> receivers, ExchangeRelayPlan relays, int relayId) {
    PhysicalPlan scan = relays.plan().input();
    // Relays hold just the columns that the exchange carries.
    MaterializedScan relayed =
        MaterializedScan.whole(((MaterializedScan) scan.operator()).outputId(), scan.columns());
    planAsSent =
        planAsSent.replacing(
            scan, new PhysicalPlan(relayed, List.of(), scan.delivered(), scan.estimate()));
    for (int i = 0; i < receivers.size(); i++) {
      receivers
          .get(i)
          .replaceInput(
              node, new AssignedInput.SomeSenders(relayId, relays.readBy().get(i), false));
    }
    Optional<Stage.Sampling> onward =
        relays.plan().operator() instanceof Exchange(ExchangeKind.Repartition movement)
            ? receivers
                .getFirst()
                .assignment()
                .cuts()
                .map(
                    cuts ->
                        new PlannedExchange(
                            new ExchangeKind.Repartition(cuts, movement.keys()), false))
                .map(exchange -> new Stage.Sampling(List.of(), 0, Optional.of(exchange)))
            : Optional.empty();
    return new StageExecution(relayId, relays.plan(), onward, relays.assignments());
  }

  /** A stage whose tasks each fetch one of this stage's outputs, and keep it as their own. */
  StageExecution forwarding(List<OutputForwarding.Forward> forwards, int forwardingId) {
    List<Column> own = plan.columns();
    List<Column> columns =
        IntStream.range(0, own.size())
            .mapToObj(i -> new Column(i + 1, own.get(i).name(), own.get(i).type()))
            .toList();
    DeliveredProperties any = new DeliveredProperties(Distribution.SCATTERED, List.of());
    PhysicalPlan scan =
        new PhysicalPlan(MaterializedScan.whole(id, columns), List.of(), any, DataSize.ZERO);
    var stage =
        new StageExecution(
            forwardingId,
            new PhysicalPlan(
                new Exchange(new ExchangeKind.Gather()), List.of(scan), any, DataSize.ZERO),
            Optional.empty(),
            forwards.stream()
                .map(
                    forward ->
                        new TaskAssignment(
                            Optional.empty(),
                            0,
                            Map.of(
                                0,
                                new AssignedInput.SomeSenders(
                                    id, List.of(forward.output().index()), false)),
                            List.of(forward.target())))
                .toList());
    stage.onlyForwards = true;
    return stage;
  }

  List<TaskExecution> runs() {
    return runs;
  }

  /** The outputs of all runs of its tasks, apart from forwarded copies. */
  Stream<TaskOutput> allOutputs() {
    return runs.stream()
        .filter(TaskExecution::isReported)
        .flatMap(run -> Stream.concat(Stream.of(run.output()), run.spares().stream()));
  }

  Stream<TaskOutput> forwardedCopies() {
    return runs.stream().flatMap(run -> run.copies().stream());
  }

  boolean isHeldOnAny(Predicate<WorkerId> workers) {
    return isFinished()
        && runs.stream().anyMatch(run -> run.isHeld() && workers.test(run.output().worker()));
  }

  /** The most bytes of its output that one worker must still keep. */
  long mostBytesOnOneWorker() {
    Map<WorkerId, Long> bytes = new HashMap<>();
    for (TaskExecution run : runs) {
      if (run.isHeld()) {
        bytes.merge(run.output().worker(), run.output().measure().bytes(), Long::sum);
      }
    }
    return bytes.values().stream().reduce(0L, Math::max);
  }

  void markRetried() {
    retried = true;
  }

  void taskOutputsChanged() {
    taskOutputs = List.of();
    outputsVersion++;
  }

  /** Changes whenever {@link #taskOutputs} does. */
  long outputsVersion() {
    return outputsVersion;
  }
}
