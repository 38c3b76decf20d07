package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.DataLocations;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one task assignment across its first run, its retries and its speculative copies.
 */
final class TaskExecution {
  private static final int MOST_LAUNCHES = 8;

  private final StageExecution stage;
  private final int index;
  private TaskAssignment assignment;

  /** The workers that are running it now. */
  private final Set<WorkerId> running = new HashSet<>();

  private final Set<WorkerId> declined = new HashSet<>();

  /** Pairs of a worker that ran it and a worker that the first could not fetch from. */
  private final Set<List<WorkerId>> brokenLinks = new HashSet<>();

  /** The copies of its output that other workers have fetched, and the workers that could not. */
  private final List<TaskOutput> copies = new ArrayList<>();

  private final Set<WorkerId> refusedCopies = new HashSet<>();
  private @Nullable WorkerId awaitedOn;
  private @Nullable TaskReport report;
  private @Nullable TaskOutput output;
  private int launches;
  private int forgivenLaunches;
  private int lostRuns;
  private boolean released;
  private boolean retired;

  TaskExecution(StageExecution stage, int index, TaskAssignment assignment) {
    this.stage = stage;
    this.index = index;
    this.assignment = assignment;
  }

  StageExecution stage() {
    return stage;
  }

  int index() {
    return index;
  }

  TaskAssignment assignment() {
    return assignment;
  }

  void replaceInput(int node, AssignedInput assignedInput) {
    assignment = assignment.with(Map.of(node, assignedInput));
  }

  /** Notes a run that went with its worker, and so will never report what it has fetched. */
  void lostWithWorker() {
    lostRuns++;
  }

  /** How many such runs there have been since the last call. */
  int takeLostRuns() {
    int lost = lostRuns;
    lostRuns = 0;
    return lost;
  }

  int launches() {
    return launches;
  }

  /** A launch that found a broken link does not count, since no later one uses that link. */
  boolean hasLaunchesLeft() {
    return launches - brokenLinks.size() - forgivenLaunches < MOST_LAUNCHES;
  }

  void renewLaunches() {
    forgivenLaunches = launches - brokenLinks.size();
  }

  void metBrokenLink(WorkerId reader, WorkerId holder) {
    brokenLinks.add(List.of(reader, holder));
  }

  int runners() {
    return running.size();
  }

  boolean isReported() {
    return report != null;
  }

  TaskReport report() {
    return Objects.requireNonNull(report, "the task has not run");
  }

  TaskOutput output() {
    return Objects.requireNonNull(output, "the task has not run");
  }

  /** Whether its output can be read. An empty one needs no worker. */
  boolean isAvailable(DataLocations locations) {
    return output != null
        && (output.measure().rows() == 0 || (!released && locations.isUsable(output.worker())));
  }

  /** Its output or a copy that this worker can read, by preference one that it has itself. */
  Optional<TaskOutput> outputFor(WorkerId reader, AttemptDataTracker data) {
    return Stream.concat(Stream.of(output()), copies.stream())
        .filter(it -> data.isUsable(it.worker()) && !data.links().isBroken(reader, it.worker()))
        .min(Comparator.comparing(it -> !it.worker().equals(reader)));
  }

  List<TaskOutput> copies() {
    return copies;
  }

  boolean mayForwardTo(WorkerId worker) {
    return !refusedCopies.contains(worker);
  }

  void copyRefusedBy(WorkerId worker) {
    refusedCopies.add(worker);
  }

  /** Accepts the output of the task that forwarded this one's. */
  void addCopy(TaskReport forwarder, WorkerId worker) {
    copies.add(new TaskOutput(forwarder.task(), worker, output().interval(), output().measure()));
  }

  /** The worker for which its inputs are being forwarded. */
  Optional<WorkerId> awaitedOn() {
    return Optional.ofNullable(awaitedOn);
  }

  void awaitOn(WorkerId worker) {
    awaitedOn = worker;
  }

  /** Its output counts as lost from now on. */
  void release() {
    released = true;
    copies.clear();
  }

  void loseOutputsOn(WorkerId worker) {
    copies.removeIf(copy -> copy.worker().equals(worker));
    if (output != null && output.worker().equals(worker)) {
      release();
    }
  }

  void retire() {
    retired = true;
    copies.clear();
  }

  /** Whether its worker must keep its output. */
  boolean isHeld() {
    return !released && !retired;
  }

  boolean mayTry(WorkerId worker) {
    return !running.contains(worker) && !declined.contains(worker);
  }

  void started(WorkerId worker) {
    running.add(worker);
    if (++launches > 1 || !worker.equals(assignment.preferred().getFirst())) {
      stage.markRetried();
    }
  }

  void ended(WorkerId worker) {
    running.remove(worker);
  }

  /** A launch whose task never started does not count. */
  void surrenderedBy(WorkerId worker) {
    running.remove(worker);
    launches--;
    stage.markRetried();
  }

  /** Takes on what the job's previous attempt did of this task. */
  void inherit(InheritedTasks.Entry former) {
    launches++;
    stage.markRetried();
    former.report().ifPresent(done -> accept(done, former.worker()));
    released = !former.hasOutput();
  }

  /** The one worker that has declined it, unless several have, or none. */
  Optional<WorkerId> soleDecliner() {
    return declined.stream().findFirst().filter(_ -> declined.size() == 1);
  }

  void declinedBy(WorkerId worker) {
    declined.add(worker);
  }

  /**
   * Accepts a run's output as the task's output. Other tasks may have read part of an earlier run's
   * output, so both must have the same rows. A LIMIT or a tie in a ranking can make them differ,
   * and then the attempt fails.
   */
  void accept(TaskReport latest, WorkerId worker) {
    if (report == null) {
      report = latest;
    } else if (report.fingerprint() != latest.fingerprint()
        || !report.output().equals(latest.output())) {
      throw new WorkersUnavailableException(
          SqlState.SERIALIZATION_FAILURE,
          "a task that was lost gave other rows when it was run again; run the job again");
    }
    output = new TaskOutput(latest.task(), worker, assignment.interval(), latest.output());
    released = false;
    retired = false;
    stage.taskOutputsChanged();
  }
}
