package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.Facts.Activity;
import io.stowage.scheduler.Facts.Observation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** Tasks that a worker is sent in one message, and for which it answers at once. */
public final class Batch<T> {
  /** Why a batch was started. */
  public enum Reason {
    NEEDED,
    /** Another run of its tasks is expected to end much later. */
    SLOW_RUN,
    /** Its tasks' outputs lie on a lagging worker. */
    SLOW_SENDER
  }

  private static final long HUNG = Duration.ofMinutes(1).toNanos();

  /** A shorter stall may be a wait for a lock, or for a copy's link. */
  private static final long LONG_STALL = Duration.ofSeconds(5).toNanos();

  /** How much of the time that a healthy worker computes is held against a batch. */
  private static final double DOUBT_WHILE_COMPUTING = 0.25;

  /** Fewer tasks of other jobs for each core may be the noise of heartbeats. */
  private static final double FEWEST_OTHER_JOBS = 0.75;

  /** Taking turns for less than this is ordinary sharing, and no reason to repeat work. */
  private static final long USUAL_CROWDING = Duration.ofSeconds(5).toNanos();

  final WorkerAgenda<T> agenda;
  final StageNode<T> stage;
  final int part;
  final SequencedSet<TaskNode<T>> nodes;
  final long startedAt;

  /** The share of its work that repeats work which may yet be had from elsewhere. */
  final double hedgedShare;

  /** The outputs on lagging, silent or lost workers that it waits for, and since when. */
  final Map<TaskNode<T>, Long> awaited = new LinkedHashMap<>();

  long work;
  double charged;
  long notRecalledBefore;
  boolean isRunning = true;
  private final Reason reason;
  private Observation latest = new Observation(Activity.UNEXPLAINED, false, 0, 0);
  private long observedAt;
  private double doubtfulTime;
  private long stalledTime;
  private double otherJobs;
  private double crowdedTime;

  Batch(WorkerAgenda<T> agenda, List<TaskNode<T>> tasks, Reason reason, long now) {
    this.agenda = agenda;
    this.stage = tasks.getFirst().stage;
    this.part = tasks.getFirst().part;
    this.nodes = new LinkedHashSet<>(tasks);
    this.reason = reason;
    this.startedAt = now;
    this.observedAt = now;
    this.notRecalledBefore = now;
    this.work = tasks.stream().mapToLong(task -> task.work).sum();
    this.hedgedShare =
        tasks.stream().filter(TaskNode::wouldBeHedge).mapToDouble(task -> (double) task.work).sum()
            / (double) work;
    tasks.forEach(task -> task.runs.add(this));
  }

  public WorkerId worker() {
    return agenda.worker;
  }

  /** Those that have not been taken back. */
  public List<T> tasks() {
    return nodes.stream().map(task -> task.subject).toList();
  }

  public int size() {
    return nodes.size();
  }

  public T first() {
    return nodes.getFirst().subject;
  }

  public Reason reason() {
    return reason;
  }

  public long startedAt() {
    return startedAt;
  }

  void remove(TaskNode<T> task) {
    if (nodes.remove(task)) {
      work -= task.work;
      task.runs.remove(this);
    }
  }

  /** How long it would take a typical, idle worker with as many cores as its own. */
  double time() {
    return stage.timeOf((double) work) / Math.clamp(nodes.size(), 1, agenda.cores());
  }

  /** An interval counts only as far as the observations at both its ends agree. */
  void observe(Observation seen, long now) {
    long elapsed = now - observedAt;
    doubtfulTime += (double) elapsed * Math.min(doubtOf(latest), doubtOf(seen));
    stalledTime = seen.isStalled() ? stalledTime + elapsed : 0;
    double others = seen.turns() - agenda.turns();
    otherJobs = others >= FEWEST_OTHER_JOBS && doubtOf(seen) > 0 ? others : 0;
    crowdedTime += (double) elapsed * otherJobs / (1 + otherJobs);
    latest = seen;
    observedAt = now;
  }

  void skipTo(long now) {
    observedAt = now;
  }

  private static double doubtOf(Observation seen) {
    return switch (seen.activity()) {
      case WAITING -> 0;
      case COMPUTING -> DOUBT_WHILE_COMPUTING;
      case UNEXPLAINED -> 1;
    };
  }

  /** The part of its time so far that a second run would probably not need. */
  double doubtfulTime() {
    return doubtfulTime - (double) latest.diskWait();
  }

  /** Whether it shares its worker with other jobs, so that none of its tasks need have started. */
  boolean isCrowded() {
    return otherJobs > 0;
  }

  /** About how long other jobs have had their turns in its place, if that is long and goes on. */
  double crowdedTime() {
    return isCrowded() && crowdedTime > USUAL_CROWDING ? crowdedTime : 0;
  }

  boolean isWaiting() {
    return doubtOf(latest) == 0;
  }

  boolean isStalled() {
    return latest.isStalled();
  }

  boolean isLongStalled() {
    return stalledTime >= LONG_STALL;
  }

  boolean isHung() {
    return stalledTime >= HUNG;
  }

  boolean isStuck() {
    return agenda.isSilent || isHung();
  }

  boolean isNeedless() {
    return nodes.stream()
        .allMatch(
            task ->
                reason == Reason.SLOW_SENDER
                    ? task.output == TaskNode.Output.READABLE
                    : task.output.isReadable());
  }
}
