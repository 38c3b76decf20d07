package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.TaskNode;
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
  /** Both limits hold for the launches since its last success. */
  private static final int MOST_LAUNCHES = 8;

  private static final int MOST_EXCUSED_LAUNCHES = 56;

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

  /**
   * The outputs of other runs, which have the same rows and can take the place of the chosen one.
   */
  private final List<TaskOutput> spares = new ArrayList<>();

  /** All of those that it has ever had, in that order, since a reader may have been sent any. */
  private final List<TaskOutput> everyOutput = new ArrayList<>(1);

  /** Whether a hedge has given other rows than the output that it was to stand in for. */
  private boolean hasDiffered;

  private @Nullable WorkerId awaitedOn;
  private @Nullable TaskReport report;
  private @Nullable TaskOutput output;
  private int launches;
  private int forgivenLaunches;
  private int excusedLaunches;
  private int lostRuns;
  private boolean hasGivenUpWaiting;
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

  WorkerId plannedWorker() {
    return assignment.preferred().getFirst();
  }

  void planOn(WorkerId worker) {
    assignment = assignment.preferring(List.of(worker));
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
    return launches - brokenLinks.size() - forgivenLaunches - excusedLaunches < MOST_LAUNCHES;
  }

  void renewLaunches() {
    forgivenLaunches = launches - brokenLinks.size();
    excusedLaunches = 0;
    hasGivenUpWaiting = false;
  }

  /** Notes a run that has stopped waiting for an absent sender, as the next one might too. */
  void gaveUpWaiting() {
    hasGivenUpWaiting = true;
  }

  boolean hasGivenUpWaiting() {
    return hasGivenUpWaiting;
  }

  /** Notes a launch that failed through no fault of the task, as by a planned stop. */
  void excuseLaunch() {
    excusedLaunches = Math.min(excusedLaunches + 1, MOST_EXCUSED_LAUNCHES);
  }

  void metBrokenLink(WorkerId reader, WorkerId holder) {
    brokenLinks.add(List.of(reader, holder));
  }

  int runners() {
    return running.size();
  }

  Optional<WorkerId> anyRunner() {
    return running.stream().min(Comparator.naturalOrder());
  }

  TaskNode<TaskExecution> node() {
    return stage.node().tasks().get(index);
  }

  TaskNode.Output outputState(AttemptDataTracker data) {
    if (!isReported()) {
      return TaskNode.Output.NONE;
    }
    if (!isSettled(data)) {
      return isOnSilentWorker(data) ? TaskNode.Output.SILENT : TaskNode.Output.LOST;
    }
    return isOnLaggingWorker(data) ? TaskNode.Output.LAGGING : TaskNode.Output.READABLE;
  }

  private boolean isOnLaggingWorker(AttemptDataTracker data) {
    return data.isLagging(output().worker())
        && output().measure().rows() > 0
        && report().files().isEmpty();
  }

  /** Whether a further run would repeat work that may yet be had from another. */
  boolean wouldBeHedge(AttemptDataTracker data) {
    return !running.isEmpty() || isOnSilentWorker(data);
  }

  boolean isWorthHedging() {
    return !hasDiffered;
  }

  private boolean isOnSilentWorker(AttemptDataTracker data) {
    return output != null && !released && data.isSilent(output.worker());
  }

  /**
   * Whether a further run would add nothing. Files are on two machines, and outlive their writer.
   */
  boolean isSettled(AttemptDataTracker data) {
    return isReported() && (!report().files().isEmpty() || isAvailable(data));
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
  boolean isAvailable(AttemptDataTracker data) {
    return output != null
        && (output.measure().rows() == 0 || (!released && data.answers(output.worker())));
  }

  /** Its output or a copy that this worker can read, by preference one that it has itself. */
  Optional<TaskOutput> outputFor(WorkerId reader, AttemptDataTracker data) {
    return Stream.concat(Stream.of(output()), copies.stream())
        .filter(it -> data.answers(it.worker()) && !data.links().isBroken(reader, it.worker()))
        .min(Comparator.comparing(it -> !it.worker().equals(reader)));
  }

  List<TaskOutput> copies() {
    return copies;
  }

  List<TaskOutput> spares() {
    return spares;
  }

  List<TaskOutput> everyOutput() {
    return everyOutput;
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
    everyOutput.add(copies.getLast());
  }

  /** The worker that has some of its inputs, or for which they are being forwarded. */
  Optional<WorkerId> awaitedOn() {
    return Optional.ofNullable(awaitedOn);
  }

  void awaitOn(WorkerId worker) {
    awaitedOn = worker;
  }

  /** Its output counts as lost from now on. */
  private void release() {
    released = true;
    copies.clear();
  }

  /** Its workers have been told to free all its outputs. */
  void discard() {
    release();
    spares.clear();
  }

  void loseOutputsOn(WorkerId worker, AttemptDataTracker data) {
    copies.removeIf(copy -> copy.worker().equals(worker));
    spares.removeIf(spare -> spare.worker().equals(worker));
    if (output != null && output.worker().equals(worker)) {
      release();
      chooseOutput(data);
    }
  }

  /** Puts a spare in the place of an output that cannot be read, if the spare is any better. */
  void chooseOutput(AttemptDataTracker data) {
    if (!spares.isEmpty() && !isAvailable(data)) {
      spares.stream()
          .filter(spare -> released || data.answers(spare.worker()))
          .max(Comparator.comparing(spare -> data.answers(spare.worker())))
          .ifPresent(this::use);
    }
  }

  /** Puts a spare in the place of an output that lies on a lagging worker. */
  void leaveLaggingWorker(AttemptDataTracker data) {
    if (isAvailable(data) && isOnLaggingWorker(data)) {
      spares.stream()
          .filter(spare -> data.answers(spare.worker()) && !data.isLagging(spare.worker()))
          .findFirst()
          .ifPresent(this::use);
    }
  }

  private void use(TaskOutput chosen) {
    spares.remove(chosen);
    if (output != null && !released) {
      spares.add(output);
    }
    output = chosen;
    released = false;
    retired = false;
    stage.taskOutputsChanged();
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
    awaitedOn = null;
    if (++launches > 1 || !worker.equals(plannedWorker())) {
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
    former.report().ifPresent(done -> acceptFirst(done, former.worker()));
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
   * Accepts a run's output: the first that can be read is the task's, and others are spares. Other
   * tasks may have read part of an earlier run's output, so all must have the same rows. A LIMIT or
   * a tie in a ranking can make them differ. Then the attempt fails, unless it still has the first.
   */
  void accept(TaskReport latest, WorkerId worker, AttemptDataTracker data) {
    renewLaunches();
    if (report == null) {
      acceptFirst(latest, worker);
    } else if (latest.files().isEmpty()
        && report.fingerprint() == latest.fingerprint()
        && report.output().equals(latest.output())) {
      spares.add(addOutput(latest, worker));
      chooseOutput(data);
    } else if (isSettled(data) || isOnSilentWorker(data)) {
      hasDiffered = true;
    } else {
      throw new WorkersUnavailableException(
          SqlState.SERIALIZATION_FAILURE,
          "a task that was lost gave other rows when it was run again; run the job again");
    }
  }

  private void acceptFirst(TaskReport first, WorkerId worker) {
    report = first;
    stage.taskReported(first);
    use(addOutput(first, worker));
  }

  private TaskOutput addOutput(TaskReport run, WorkerId worker) {
    everyOutput.add(new TaskOutput(run.task(), worker, assignment.interval(), run.output()));
    return everyOutput.getLast();
  }
}
