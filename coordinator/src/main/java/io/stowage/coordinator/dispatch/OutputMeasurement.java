package io.stowage.coordinator.dispatch;

import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A stage that could not store its files, and its twin whose tasks only measure them. */
record OutputMeasurement(StageExecution refused, StageExecution twin) {
  /** The twins of the tasks that had not finished. */
  List<TaskExecution> tasks() {
    return twin.runs().stream()
        .filter(run -> !refused.runs().get(run.index()).isReported())
        .toList();
  }

  /** Once those have run. */
  void reportTo(
      OutputRoomListener listener, Function<TaskExecution, List<WriteDestination>> destinationsOf) {
    long total = 0;
    Map<WorkerId, Long> byWorker = new TreeMap<>();
    Map<WorkerId, Long> temporary = new TreeMap<>();
    for (TaskExecution run : tasks()) {
      long bytes = run.report().counters().replicaBytes();
      total += bytes;
      WorkerId writer = run.output().worker();
      byWorker.merge(writer, bytes, Long::sum);
      temporary.merge(writer, run.report().counters().spilledBytes(), Math::max);
      List<WriteDestination> destinations = destinationsOf.apply(run);
      destinations.stream()
          .flatMap(each -> each.copies().stream())
          .filter(holder -> !holder.equals(writer))
          .forEach(holder -> byWorker.merge(holder, bytes / destinations.size(), Long::sum));
    }
    listener.measured(new OutputRoomListener.OutputSize(total, byWorker, stored(), temporary));
  }

  private Map<WorkerId, Long> stored() {
    Map<WorkerId, Long> bytes = new TreeMap<>();
    refused.runs().stream()
        .filter(TaskExecution::isReported)
        .flatMap(run -> run.report().files().stream())
        .forEach(
            file -> file.holders().forEach(holder -> bytes.merge(holder, file.size(), Long::sum)));
    return bytes;
  }
}
