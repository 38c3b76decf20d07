package io.stowage.coordinator.progress;

import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.TaskTimes;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The calls of one stage. All times are microseconds since the job arrived. For one thread. */
final class StageTimeline {
  /** Tasks that were sent to a worker together. */
  record Call(WorkerId worker, int firstTask, int tasks, long sentAt) {}

  /**
   * A worker's latest answer.
   *
   * @param parts add up to the time since the stage's start
   * @param work of all the tasks that it has finished
   */
  private record Finish(Call call, long at, Map<WaitCause, Long> parts, TaskCounters work) {}

  private final int stage;
  private final String kind;
  private final long startedAt;
  private final SequencedSet<Call> open = new LinkedHashSet<>();
  private final Map<WorkerId, Finish> finishes = new HashMap<>();
  private int doneTasks;
  private int lostTasks;
  private long cpuMicros;

  StageTimeline(int stage, String kind, long now) {
    this.stage = stage;
    this.kind = kind;
    this.startedAt = now;
  }

  Call sent(List<Task> tasks, long now) {
    Call call = new Call(tasks.getFirst().worker(), tasks.getFirst().id(), tasks.size(), now);
    open.add(call);
    return call;
  }

  int stage() {
    return stage;
  }

  boolean isRunning() {
    return !open.isEmpty();
  }

  /** A call that was cancelled has no outcomes. Only a call's first answer counts. */
  void answered(Call call, List<TaskOutcome> outcomes, long now) {
    if (!open.remove(call)) {
      return;
    }
    List<TaskReport> reports =
        outcomes.stream()
            .<TaskReport>mapMulti(
                (outcome, done) -> {
                  if (outcome instanceof TaskOutcome.Done(TaskReport report)) {
                    done.accept(report);
                  }
                })
            .toList();
    doneTasks += reports.size();
    lostTasks += call.tasks() - reports.size();
    cpuMicros += reports.stream().mapToLong(report -> report.times().cpu()).sum();
    Finish earlier = finishes.get(call.worker());
    TaskCounters work =
        reports.stream()
            .map(TaskReport::counters)
            .reduce(earlier == null ? TaskCounters.ZERO : earlier.work(), TaskCounters::plus);
    reports.stream()
        .map(TaskReport::times)
        .max(Comparator.comparingLong(TaskTimes::total))
        .ifPresent(
            longest ->
                finishes.put(
                    call.worker(),
                    new Finish(call, now, partsUntil(now, call, longest, earlier), work)));
  }

  /** What of a call lay before the worker's earlier answer has been counted with that one. */
  private Map<WaitCause, Long> partsUntil(
      long now, Call call, TaskTimes longestTask, @Nullable Finish earlier) {
    Map<WaitCause, Long> parts = new EnumMap<>(WaitCause.class);
    long counted = earlier == null ? 0 : earlier.at() - startedAt;
    for (WaitCause cause : WaitCause.values()) {
      long whole = cause.microsOf(call.sentAt() - startedAt, now - call.sentAt(), longestTask);
      long overlap = Math.min(counted, whole);
      counted -= overlap;
      parts.put(cause, whole - overlap + (earlier == null ? 0 : part(earlier, cause)));
    }
    return parts;
  }

  StageTimes times(long now) {
    List<Finish> inOrder =
        finishes.values().stream().sorted(Comparator.comparingLong(Finish::at)).toList();
    List<Finish> most = inOrder.subList(0, Math.ceilDiv(inOrder.size() * 9, 10));
    Map<String, Double> typical = new LinkedHashMap<>();
    for (WaitCause cause : WaitCause.values()) {
      typical.put(cause.label(), millis(mean(most, finish -> part(finish, cause))));
    }
    Optional<Call> awaited = open.stream().findFirst();
    Optional<Finish> last = inOrder.reversed().stream().findFirst().filter(_ -> awaited.isEmpty());
    List<Finish> others = inOrder.subList(0, Math.max(0, inOrder.size() - 1));
    Optional<WaitCause> cause =
        last.flatMap(
            finish ->
                Arrays.stream(WaitCause.values())
                    .max(Comparator.comparingDouble(each -> excess(finish, others, each))));
    Optional<Call> lastCall = awaited.or(() -> last.map(Finish::call));
    return new StageTimes(
        stage,
        kind,
        awaited.isPresent(),
        millis((double) startedAt),
        inOrder.size(),
        doneTasks,
        lostTasks,
        millis((double) cpuMicros),
        finishOf(inOrder.subList(0, Math.ceilDiv(inOrder.size(), 2))),
        finishOf(most),
        awaited.isPresent() ? millis((double) (now - startedAt)) : finishOf(inOrder),
        typical,
        lastCall.map(call -> call.worker().name()).orElse(null),
        lastCall.map(Call::firstTask).orElse(null),
        cause.map(WaitCause::label).orElse(null),
        millis(
            awaited
                .map(call -> (double) (now - call.sentAt()))
                .or(() -> cause.map(each -> excess(last.orElseThrow(), others, each)))
                .orElse(0.0)),
        last.map(finish -> workRatio(finish, inOrder)).orElse(1.0));
  }

  private static double excess(Finish last, List<Finish> others, WaitCause cause) {
    return part(last, cause) - mean(others, finish -> part(finish, cause));
  }

  private static long part(Finish finish, WaitCause cause) {
    return finish.parts().getOrDefault(cause, 0L);
  }

  /** By the bytes received, or if there are none by the rows scanned. */
  private static double workRatio(Finish last, List<Finish> all) {
    ToLongFunction<Finish> work =
        all.stream().anyMatch(finish -> finish.work().shuffledBytes() > 0)
            ? finish -> finish.work().shuffledBytes()
            : finish -> finish.work().scannedRows();
    double mean = mean(all, work);
    return mean == 0 ? 1 : Math.round(100 * work.applyAsLong(last) / mean) / 100.0;
  }

  private double finishOf(List<Finish> first) {
    return first.isEmpty() ? 0 : millis((double) (first.getLast().at() - startedAt));
  }

  private static double mean(List<Finish> finishes, ToLongFunction<Finish> figure) {
    return finishes.stream().mapToLong(figure).average().orElse(0);
  }

  private static double millis(double micros) {
    return Math.round(micros / 100) / 10.0;
  }
}
