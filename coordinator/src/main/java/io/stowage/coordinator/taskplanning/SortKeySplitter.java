package io.stowage.coordinator.taskplanning;

import com.google.common.collect.Maps;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts the large tasks of operators that need equal keys together, by ranges of the first sort key
 * of their tables. Any worker that holds the partition can run any of the splits.
 *
 * <p>For example, {@code shipments} is sorted by {@code id} and {@code scans} by {@code shipment}.
 * A join on those, and an aggregate by {@code id} above it, never combine rows of different ranges.
 * An aggregate by {@code depot} would, so a stage with one is left whole.
 */
record SortKeySplitter(DataLocations locations, SplitPolicy policy) {
  /** {@code leaves} are those of the node that are not replicated. */
  List<TaskAssignment> split(
      PhysicalPlan node, List<StageLeaf> leaves, List<TaskAssignment> tasks) {
    List<Optional<DataType>> types =
        leaves.stream().map(leaf -> sortKeyOf(leaf.node()).map(Column::type)).distinct().toList();
    if (types.size() != 1 || types.getFirst().isEmpty() || copiesOfKey(node).isEmpty()) {
      return tasks;
    }
    return tasks.stream().flatMap(task -> split(task, leaves, tasks.size())).toList();
  }

  private Stream<TaskAssignment> split(TaskAssignment task, List<StageLeaf> leaves, int tasks) {
    Map<Integer, AssignedInput.Files> scans = new TreeMap<>();
    leaves.forEach(
        leaf ->
            scans.put(
                leaf.number(),
                (AssignedInput.Files) Objects.requireNonNull(task.inputs().get(leaf.number()))));
    int count =
        policy.splitsOf(scans.values().stream().mapToLong(AssignedInput.Files::rows).sum(), tasks);
    if (count == 1) {
      return Stream.of(task);
    }
    int guide =
        Collections.max(scans.entrySet(), Comparator.comparingLong(scan -> scan.getValue().rows()))
            .getKey();
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                task.with(
                    Maps.transformValues(
                        scans,
                        scan ->
                            new AssignedInput.Files(
                                scan.table(),
                                scan.files(),
                                new TaskInput.Portion(index, count),
                                scan.firstRowIds(),
                                OptionalInt.of(guide)))));
  }

  /**
   * The columns of a node that have the value by which its rows were given to splits. Empty, rather
   * than an empty set, if the node would combine rows of different splits.
   */
  private Optional<Set<Column>> copiesOfKey(PhysicalPlan node) {
    if (StageLeaf.isLeaf(node)) {
      return sortKeyOf(node).map(Set::of);
    }
    Set<Column> below = new HashSet<>();
    for (PhysicalPlan input : node.inputs()) {
      if (!NaiveExchangePointFinder.isReplicated(input)) {
        Optional<Set<Column>> own = copiesOfKey(input);
        if (own.isEmpty()) {
          return own;
        }
        below.addAll(own.get());
      }
    }
    if (!keepsSplitsApart(node, below)) {
      return Optional.empty();
    }
    below.retainAll(unchangedColumns(node));
    return Optional.of(below);
  }

  /** An operator that is not named here is never split, which is safe. */
  private static boolean keepsSplitsApart(PhysicalPlan node, Set<Column> keys) {
    return switch (node.operator()) {
      case PhysicalJoin join ->
          NaiveExchangePointFinder.joinsReplicatedInput(node)
              || join.join().keys().stream()
                  .anyMatch(key -> keys.contains(key.left()) && keys.contains(key.right()));
      case StreamAggregate aggregate -> !Collections.disjoint(keys, aggregate.aggregate().keys());
      case HashAggregate aggregate -> !Collections.disjoint(keys, aggregate.aggregate().keys());
      case Window window -> !Collections.disjoint(keys, window.keys());
      case TableWrite write -> !write.write().globallyOrdered();
      case Filter _, Project _, Sort _, Expand _, Unnest _ -> true;
      case PhysicalOperator other -> NaiveShuffleMeteringPoints.shrinks(other);
    };
  }

  /** The output columns that never have another value than the input column of the same id. */
  private static List<Column> unchangedColumns(PhysicalPlan node) {
    return switch (node.operator()) {
      case PhysicalJoin join ->
          Stream.of(JoinSide.values())
              .filter(side -> !join.join().kind().pads(side))
              .flatMap(side -> side.of(node.inputs()).columns().stream())
              .toList();
      case Project project ->
          project.assignments().stream()
              .filter(Project.Assignment::isKept)
              .map(Project.Assignment::column)
              .toList();
      case Expand _ -> List.of();
      case PhysicalOperator _ -> node.columns();
    };
  }

  /** Only of the types whose equal values are identical, so that no bound can separate two. */
  private Optional<Column> sortKeyOf(PhysicalPlan leaf) {
    if (!(leaf.operator() instanceof TableScan scan)
        || !(leaf.distribution() instanceof Distribution.Partitioned)) {
      return Optional.empty();
    }
    Table table = locations.manifest(scan.scan().table()).table();
    return table.layoutOf(scan.scan().part()).order().stream()
        .findFirst()
        .filter(first -> first.direction().equals(SortDirection.ASC) && !table.isExternal())
        .flatMap(first -> scan.scan().columnOf(first.field()))
        .filter(
            key ->
                key.type().isInteger()
                    || key.type().isDateOrTime()
                    || key.type().equals(DataType.TEXT));
  }
}
