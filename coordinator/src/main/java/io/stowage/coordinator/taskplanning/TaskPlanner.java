package io.stowage.coordinator.taskplanning;

import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts one stage into task assignments, and chooses a worker for each. Below an operator that needs
 * equal keys together, such as a join, one task reads one partition of every leaf. Above all such
 * operators rows are independent, so a partition whose files have no common holder is simply read
 * by several tasks.
 *
 * <p>For example, a stage joins {@code shipments} and {@code scans}, which have the same two hash
 * partitions:
 *
 * <pre>
 *   partition   shipments   scans                  task
 *   0           a on w1,w2  c on w1,w2; d on w2,w3  reads a, c and d on w2
 *   1           b on w3,w4  e on w3,w4              reads b and e on w3
 * </pre>
 *
 * If w2 dies, no worker holds all files of partition 0. The result is then {@link
 * TaskPlanningResult.NotColocated}, naming {@code scans}. The caller runs that input as a stage of
 * its own, in which c and d are read by separate tasks, and the join's tasks fetch only those
 * outputs that are on another worker.
 */
public final class TaskPlanner {
  private static final long SERIES_ROWS_PER_TASK = 1 << 16;

  private final PhysicalPlan stage;
  private final DataLocations locations;
  private final TaskPlacement taskPlacement;
  private final SplitPolicy splits;
  private final double work;
  private final double rows;
  private final IdentityHashMap<PhysicalPlan, StageLeaf> leaves = new IdentityHashMap<>();
  private Optional<TaskPlanningResult> obstacle = Optional.empty();

  private TaskPlanner(
      PhysicalPlan stage, DataLocations locations, TaskPlacement taskPlacement, long splitRows) {
    this.stage = stage;
    this.locations = locations;
    this.taskPlacement = taskPlacement;
    List<PhysicalPlan> nodes = stage.nodes().toList();
    IdentityHashMap<PhysicalPlan, Integer> numbers = new IdentityHashMap<>();
    nodes.forEach(node -> numbers.put(node, numbers.size()));
    leafNodes(stage)
        .forEach(
            node ->
                leaves.put(
                    node,
                    StageLeaf.of(
                        node, Objects.requireNonNull(numbers.get(node)), stage, locations)));
    List<StageLeaf> all = leafNodes(stage).map(this::leaf).toList();
    this.work = WorkEstimate.of(stage, all, locations);
    this.rows = rowsOf(stage);
    this.splits =
        SplitPolicy.of(
            stage, splitRows, work, rows, taskPlacement.footprint().tasks(), locations.topology());
  }

  private double rowsOf(PhysicalPlan node) {
    return spreadLeaves(node).stream().mapToDouble(leaf -> leaf.rows(locations)).sum();
  }

  /** The parts of a stage that are split by themselves share its tasks by their rows. */
  private SplitPolicy splitsFor(PhysicalPlan node) {
    return splits.forShare(rowsOf(node) / Math.max(1, rows));
  }

  /** Large tasks are cut into splits of about {@code splitRows} rows. */
  public static TaskPlanningResult plan(
      PhysicalPlan stage, DataLocations locations, TaskPlacement taskPlacement, long splitRows) {
    return new TaskPlanner(stage, locations, taskPlacement, splitRows).plan();
  }

  private TaskPlanningResult plan() {
    taskPlacement.footprint().learn(work);
    List<TaskAssignment> assignments = independent(stage);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    spreadLeaves(stage).forEach(leaf -> TaskCoverageChecker.check(leaf, assignments));
    Optional<TaskAssignment> impossible =
        assignments.stream().filter(this::hasNoCommonWorker).findFirst();
    if (impossible.isPresent()) {
      return unreplicated(impossible.get());
    }
    Set<Integer> replicated =
        leaves.values().stream()
            .filter(leaf -> leaf.isOnEveryWorker(locations))
            .map(StageLeaf::number)
            .collect(Collectors.toSet());
    return new TaskPlanningResult.Planned(
        new StageWorkerChooser(locations, taskPlacement.footprint(), replicated)
            .choose(assignments, work));
  }

  /** The tasks for a node above which no operator cares which rows share a task. */
  private List<TaskAssignment> independent(PhysicalPlan node) {
    if (NaiveExchangePointFinder.joinsReplicatedInput(node)) {
      Map<Integer, AssignedInput> copies =
          replicatedInputs(
              node.inputs().stream()
                  .filter(NaiveExchangePointFinder::isReplicated)
                  .findFirst()
                  .orElseThrow());
      PhysicalPlan probe =
          node.inputs().stream()
              .filter(input -> !NaiveExchangePointFinder.isReplicated(input))
              .findFirst()
              .orElseThrow();
      return independent(probe).stream().map(assignment -> assignment.with(copies)).toList();
    }
    if (NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator())
        && !(node.distribution() instanceof Distribution.Scattered)) {
      return colocated(node);
    }
    if (StageLeaf.isLeaf(node)) {
      return LargeScanSplitter.split(
          leaf(node), forSingleLeaf(leaf(node)), locations, splitsFor(node));
    }
    if (node.operator() instanceof UnionAll
        && !(node.distribution() instanceof Distribution.Scattered)) {
      List<TaskAssignment> together = onePerPartition(node);
      if (together.stream().noneMatch(this::hasNoCommonWorker)) {
        return together;
      }
    }
    return node.inputs().stream().flatMap(input -> independent(input).stream()).toList();
  }

  private List<TaskAssignment> colocated(PhysicalPlan node) {
    List<TaskAssignment> assignments = onePerPartition(node);
    if (obstacle.isEmpty()) {
      List<TaskAssignment> scattered =
          assignments.stream().filter(this::hasNoCommonWorker).toList();
      obstacle =
          scattered.stream()
              .flatMap(assignment -> inputToFetch(node, assignment).stream())
              .findFirst()
              .map(input -> new TaskPlanningResult.NotColocated(input, scattered));
    }
    return new SortKeySplitter(locations, splitsFor(node))
        .split(node, spreadLeaves(node), assignments);
  }

  /** One task for each partition that has any rows. It reads that partition of every leaf. */
  private List<TaskAssignment> onePerPartition(PhysicalPlan node) {
    List<StageLeaf> spread = spreadLeaves(node);
    Map<Integer, AssignedInput> copies = replicatedInputs(node);
    if (!(node.distribution() instanceof Distribution.Partitioned partitioned)) {
      Map<Integer, AssignedInput> assignedInputs = new TreeMap<>(copies);
      spread.forEach(leaf -> assignedInputs.put(leaf.number(), leaf.whole()));
      return List.of(
          newAssignment(Optional.empty(), 0, assignedInputs, taskPlacement.ofSingle(stage)));
    }
    Scheme cuts =
        new ExchangeSplitter(locations, splitsFor(node))
            .refine(TaskBoundaryChooser.of(partitioned.scheme(), spread), spread);
    List<List<List<StageLeaf.StoredItem>>> items =
        spread.stream().map(leaf -> leaf.byPartition(cuts)).toList();
    boolean receives = spread.stream().anyMatch(StageLeaf::receives);
    List<TaskAssignment> assignments = new ArrayList<>();
    for (int partition = 0; partition < cuts.partitions(); partition++) {
      Map<Integer, AssignedInput> assignedInputs = new TreeMap<>(copies);
      boolean empty = !receives;
      for (int i = 0; i < spread.size(); i++) {
        assignedInputs.put(
            spread.get(i).number(), spread.get(i).toInput().apply(items.get(i).get(partition)));
        empty &= items.get(i).get(partition).isEmpty();
      }
      if (!empty) {
        assignments.add(
            newAssignment(
                Optional.of(cuts),
                partition,
                assignedInputs,
                taskPlacement.of(stage, partitioned.scheme(), cuts.interval(partition))));
      }
    }
    return assignments;
  }

  private List<TaskAssignment> forSingleLeaf(StageLeaf leaf) {
    Distribution distribution = leaf.node().distribution();
    if (leaf.node().operator() instanceof GenerateSeries series
        && distribution instanceof Distribution.Scattered) {
      int parts =
          Math.clamp(
              Math.ceilDiv(series.count(), SERIES_ROWS_PER_TASK),
              1,
              Math.max(
                  locations.slices(),
                  Math.clamp(
                      series.count() / splits.splitRows(),
                      1,
                      locations.topology().placement().slices())));
      int count =
          parts
              * (stage.operator().writesFiles()
                  ? 1
                  : splitsFor(leaf.node()).splitsOf(series.count() / parts, parts));
      return IntStream.range(0, count)
          .mapToObj(
              i ->
                  newAssignment(
                      Optional.empty(),
                      0,
                      Map.of(leaf.number(), new AssignedInput.GeneratedRange(i, count)),
                      List.of()))
          .toList();
    }
    if (leaf.receives()) {
      return onePerPartition(leaf.node());
    }
    List<TaskAssignment> assignments = new ArrayList<>();
    if (distribution instanceof Distribution.Partitioned partitioned) {
      Scheme cuts = TaskBoundaryChooser.of(partitioned.scheme(), List.of(leaf));
      List<List<StageLeaf.StoredItem>> items = leaf.byPartition(cuts);
      for (int partition = 0; partition < cuts.partitions(); partition++) {
        for (AssignedInput assignedInput : byHolder(leaf, items.get(partition))) {
          assignments.add(
              newAssignment(
                  Optional.of(cuts),
                  partition,
                  Map.of(leaf.number(), assignedInput),
                  taskPlacement.of(stage, partitioned.scheme(), cuts.interval(partition))));
        }
      }
      return assignments;
    }
    leaf.items().stream()
        .collect(
            Collectors.groupingBy(StageLeaf.StoredItem::group, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            group ->
                byHolder(leaf, group)
                    .forEach(
                        assignedInput ->
                            assignments.add(
                                newAssignment(
                                    Optional.empty(),
                                    0,
                                    Map.of(leaf.number(), assignedInput),
                                    List.of()))));
    return assignments;
  }

  /** The items in their order, split wherever no single worker holds them all. */
  private List<AssignedInput> byHolder(StageLeaf leaf, List<StageLeaf.StoredItem> items) {
    if (items.isEmpty()) {
      return List.of();
    }
    AssignedInput all = leaf.toInput().apply(items);
    if (items.size() == 1 || !AssignedInput.haveNoCommonWorker(List.of(all), locations)) {
      return List.of(all);
    }
    int half = items.size() / 2;
    return Stream.concat(
            byHolder(leaf, items.subList(0, half)).stream(),
            byHolder(leaf, items.subList(half, items.size())).stream())
        .toList();
  }

  /**
   * Finds the lowest operator whose inputs have no common worker in this task, and returns the
   * input that is cheapest to fetch.
   */
  private Optional<PhysicalPlan> inputToFetch(PhysicalPlan node, TaskAssignment assignment) {
    if (StageLeaf.isLeaf(node)
        || !AssignedInput.haveNoCommonWorker(inputsOf(node, assignment), locations)) {
      return Optional.empty();
    }
    Optional<PhysicalPlan> lower =
        node.inputs().stream()
            .flatMap(input -> inputToFetch(input, assignment).stream())
            .findFirst();
    if (lower.isPresent()
        || !NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator())
        || NaiveExchangePointFinder.joinsReplicatedInput(node)) {
      return lower;
    }
    return NaiveExchangePointFinder.of(node)
        .filter(
            input ->
                AssignedInput.eligibleWorkers(inputsOf(input, assignment), locations).isPresent())
        .min(
            Comparator.comparing(
                    (PhysicalPlan input) ->
                        !AssignedInput.haveNoCommonWorker(inputsOf(input, assignment), locations))
                .thenComparing(input -> !(input.operator() instanceof MaterializedScan))
                .thenComparingLong(input -> input.estimate().bytes()));
  }

  private TaskPlanningResult unreplicated(TaskAssignment assignment) {
    return leafNodes(stage)
        .filter(NaiveExchangePointFinder::isReplicated)
        .map(node -> assignment.inputs().get(leaf(node).number()))
        .flatMap(
            assignedInput ->
                assignedInput instanceof AssignedInput.Files files && !files.files().isEmpty()
                    ? Stream.of(files)
                    : Stream.empty())
        .min(
            Comparator.comparingInt(
                files ->
                    AssignedInput.eligibleWorkers(List.of(files), locations).orElseThrow().size()))
        .map(files -> new TaskPlanningResult.MissingReplica(files.table()))
        .orElseThrow(WorkersUnavailableException::noWorker);
  }

  /** A task that fetches outputs prefers the worker that holds the largest of them. */
  private TaskAssignment newAssignment(
      Optional<Scheme> cuts,
      int partition,
      Map<Integer, AssignedInput> assignedInputs,
      List<WorkerId> home) {
    Stream<WorkerId> nearOutputs =
        assignedInputs.values().stream()
            .flatMap(
                assignedInput ->
                    assignedInput
                            instanceof
                            AssignedInput.AlignedOutputs(int stageId, List<Integer> outputs)
                        ? outputs.stream().map(locations.taskOutputs(stageId)::get)
                        : Stream.empty())
            .sorted(Comparator.comparingLong(output -> -output.measure().bytes()))
            .map(TaskOutput::worker);
    return new TaskAssignment(
        cuts, partition, assignedInputs, Stream.concat(nearOutputs, home.stream()).toList());
  }

  private boolean hasNoCommonWorker(TaskAssignment assignment) {
    Collection<AssignedInput> assignedInputs = assignment.inputs().values();
    return assignment.preferred().stream()
            .noneMatch(home -> AssignedInput.areReadableOn(home, assignedInputs, locations))
        && AssignedInput.haveNoCommonWorker(assignedInputs, locations);
  }

  private List<AssignedInput> inputsOf(PhysicalPlan node, TaskAssignment assignment) {
    return spreadLeaves(node).stream()
        .map(leaf -> Objects.requireNonNull(assignment.inputs().get(leaf.number())))
        .toList();
  }

  private Map<Integer, AssignedInput> replicatedInputs(PhysicalPlan node) {
    return leafNodes(node)
        .filter(NaiveExchangePointFinder::isReplicated)
        .map(this::leaf)
        .collect(Collectors.toMap(StageLeaf::number, StageLeaf::whole));
  }

  private List<StageLeaf> spreadLeaves(PhysicalPlan node) {
    return leafNodes(node)
        .filter(leaf -> !NaiveExchangePointFinder.isReplicated(leaf))
        .map(this::leaf)
        .toList();
  }

  private StageLeaf leaf(PhysicalPlan node) {
    return Objects.requireNonNull(leaves.get(node));
  }

  private static Stream<PhysicalPlan> leafNodes(PhysicalPlan node) {
    return StageLeaf.isLeaf(node)
        ? Stream.of(node)
        : node.inputs().stream().flatMap(TaskPlanner::leafNodes);
  }
}
