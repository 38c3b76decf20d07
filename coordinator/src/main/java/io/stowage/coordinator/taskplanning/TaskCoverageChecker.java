package io.stowage.coordinator.taskplanning;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.DataFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checks, independently of the task planner, that the tasks of a stage read every row exactly once.
 */
final class TaskCoverageChecker {
  private TaskCoverageChecker() {}

  private record Part(int partition, TaskInput.Portion stretch) {
    static Part of(StageLeaf leaf, TaskAssignment assignment) {
      return new Part(
          assignment.partition(),
          assignment.inputs().get(leaf.number()) instanceof AssignedInput.Files files
              ? files.stretch()
              : TaskInput.Portion.WHOLE);
    }
  }

  static void check(StageLeaf leaf, List<TaskAssignment> assignments) {
    List<TaskAssignment> readers =
        assignments.stream()
            .filter(assignment -> assignment.inputs().containsKey(leaf.number()))
            .toList();
    Map<Object, List<TaskAssignment>> readersOf = new HashMap<>();
    for (TaskAssignment assignment : readers) {
      contents(Objects.requireNonNull(assignment.inputs().get(leaf.number())))
          .forEach(item -> readersOf.computeIfAbsent(item, _ -> new ArrayList<>()).add(assignment));
    }
    List<?> all = contents(leaf.whole());
    for (int i = 0; i < all.size(); i++) {
      require(leaf, readersOf.getOrDefault(all.get(i), List.of()), leaf.items().get(i).interval());
    }
    if (leaf.whole() instanceof AssignedInput.AllSenders) {
      require(leaf, readers, RoutingInterval.ALL);
    }
  }

  /**
   * The readers must be one task without an interval, or one task for each partition that the rows
   * can be in. Any of these may be replaced by a complete set of tasks that each read a portion.
   */
  private static void require(StageLeaf leaf, List<TaskAssignment> readers, RoutingInterval rows) {
    List<Integer> partitions =
        readers.stream()
            .findFirst()
            .flatMap(TaskAssignment::cuts)
            .map(cuts -> cuts.partitionsOf(rows).boxed().toList())
            .orElse(List.of(0));
    List<Part> read = readers.stream().map(assignment -> Part.of(leaf, assignment)).toList();
    List<Part> needed = new ArrayList<>();
    for (int partition : partitions) {
      int count = needed.size() < read.size() ? read.get(needed.size()).stretch().count() : 1;
      IntStream.range(0, count)
          .forEach(i -> needed.add(new Part(partition, new TaskInput.Portion(i, count))));
    }
    if (!read.equals(needed)) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "the tasks of a stage do not read %s of its node %d exactly once"
              .formatted(rows, leaf.number()));
    }
  }

  private static List<?> contents(AssignedInput assignedInput) {
    return switch (assignedInput) {
      case AssignedInput.Files files -> files.files().stream().map(DataFile::id).toList();
      case AssignedInput.External external -> external.positions();
      case AssignedInput.LocalOutputs local -> local.outputs();
      case AssignedInput.AlignedOutputs aligned -> aligned.outputs();
      case AssignedInput.SomeSenders shares -> shares.outputs();
      case AssignedInput.AllSenders _, AssignedInput.GeneratedRange _ -> List.of();
    };
  }
}
