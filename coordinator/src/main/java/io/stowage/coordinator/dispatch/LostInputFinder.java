package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the lost task outputs that must be computed again before other tasks can start. */
record LostInputFinder(AttemptDataTracker data) {
  /**
   * The wanted tasks that can start now, plus the earlier tasks that must be run again before the
   * other wanted ones can start. Only those that are {@code idle} count.
   */
  Set<TaskExecution> startable(List<TaskExecution> wanted, Predicate<TaskExecution> idle) {
    Set<TaskExecution> startable = new LinkedHashSet<>();
    Map<Integer, List<TaskExecution>> lostOf = new HashMap<>();
    Set<TaskExecution> seen = new HashSet<>(wanted);
    Deque<TaskExecution> open = new ArrayDeque<>(wanted);
    while (!open.isEmpty()) {
      TaskExecution run = open.poll();
      if (idle.test(run)) {
        List<TaskExecution> missing = missingInputs(run, lostOf);
        missing.stream().filter(seen::add).forEach(open::add);
        if (missing.isEmpty()) {
          startable.add(run);
        }
      }
    }
    return startable;
  }

  List<TaskExecution> withAllInputs(List<TaskExecution> runs) {
    Map<Integer, List<TaskExecution>> lostOf = new HashMap<>();
    return runs.stream().filter(run -> missingInputs(run, lostOf).isEmpty()).toList();
  }

  private List<TaskExecution> missingInputs(
      TaskExecution run, Map<Integer, List<TaskExecution>> lostOf) {
    List<TaskExecution> missing = new ArrayList<>();
    for (AssignedInput assignedInput : run.assignment().inputs().values()) {
      missing.addAll(
          assignedInput instanceof AssignedInput.AllSenders(int stageId)
              ? lostOf.computeIfAbsent(stageId, _ -> lost(data.producersOf(assignedInput)))
              : lost(data.producersOf(assignedInput)));
    }
    return missing;
  }

  private List<TaskExecution> lost(List<TaskExecution> runs) {
    return runs.stream().filter(run -> !run.isAvailable(data)).toList();
  }
}
