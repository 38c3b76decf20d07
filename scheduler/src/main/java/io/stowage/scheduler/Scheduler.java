package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.TaskNode.Goal;
import io.stowage.scheduler.TaskNode.Output;
import io.stowage.scheduler.TaskNode.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Decides where and when one attempt's tasks run, so that whatever the attempt waits for can be had
 * from another worker, in about the time that a healthy one would need.
 *
 * <p>Each unfinished task has candidates, and each worker a time at which it is expected to be done
 * ({@link WorkerAgenda}). A task goes to a candidate that would end it sooner, if the gain is worth
 * the price. That is nothing while the task waits here, a recall once it has been sent ({@link
 * Balancer}), and a second run once it has started ({@link Hedger}).
 *
 * <p>The caller reports events, and then asks for decisions. Those depend only on the events, on
 * the times given and on the {@link Facts}. An event costs time only for the tasks that it changes.
 */
public final class Scheduler<T> {
  /** A message has work for this long, if there is so much, which makes its own cost small. */
  private static final long MESSAGE_TIME = Duration.ofSeconds(2).toNanos();

  /** While one is computed, the next one's input arrives. */
  private static final int MESSAGES_AT_ONCE = 2;

  /** A worker is looked at again after this part of its expected time, within these bounds. */
  private static final int REVIEWS_OF_TIME_LEFT = 4;

  private static final long SOONEST_REVIEW = Duration.ofMillis(50).toNanos();
  private static final long LATEST_REVIEW = Duration.ofSeconds(1).toNanos();
  private static final long PARKING_TIME = Duration.ofMillis(250).toNanos();

  /** A wait has usually lasted this long when a heartbeat first tells of it. */
  private static final long AGE_OF_REPORT = Duration.ofMillis(750).toNanos();

  /** What it takes to start and report a task. */
  private static final long WORK_OF_ANY_TASK = Duration.ofMillis(2).toNanos();

  private final Facts<T> facts;
  private final Fleet<T> fleet;
  private final Demand<T> demand;
  private final Balancer<T> balancer;
  private final Hedger<T> hedger;
  private final HedgeBudget budget = new HedgeBudget();
  private final List<TaskNode<T>> parked = new ArrayList<>();
  private final Set<Batch<T>> overtaken = new LinkedHashSet<>();
  private List<Decision<T>> decisions = new ArrayList<>();
  private long parkedUntil;

  public Scheduler(Facts<T> facts) {
    this.facts = facts;
    this.fleet = new Fleet<>(facts);
    this.demand = new Demand<>(facts, fleet);
    this.balancer = new Balancer<>(facts, fleet);
    this.hedger = new Hedger<>(facts, fleet, demand);
  }

  /** Replaces what the caller waits for of a task. */
  public void want(TaskNode<T> task, Goal goal) {
    task.goal = goal;
    if (goal != Goal.NOTHING && !task.output.isReadable()) {
      demand.open(task);
    }
  }

  public void outputChanged(TaskNode<T> task, Output output) {
    if (output != task.output) {
      if (task.output != Output.NONE) {
        fleet.forgetCandidates();
      }
      demand.outputChanged(task, output);
      overtaken.addAll(task.runs);
    }
  }

  /**
   * Replaces the outputs on lagging, silent or lost workers that a batch waits for. The caller
   * reports them again from time to time, and tells the batch if they can be had elsewhere.
   */
  public void awaits(Batch<T> reader, Set<TaskNode<T>> producers, long now) {
    reader.awaited.keySet().retainAll(producers);
    for (TaskNode<T> producer : producers) {
      reader.awaited.putIfAbsent(producer, Math.max(reader.startedAt, now - AGE_OF_REPORT));
      demand.await(producer, reader);
    }
    if (!producers.isEmpty() && budget.allowsForSlow()) {
      hedger.ofInputs(reader, now).forEach(it -> start(it, Batch.Reason.SLOW_SENDER, now));
    }
  }

  /** The worker has answered, or the batch was stopped. Outputs are reported separately. */
  public void ended(Batch<T> batch, boolean hasSucceeded, long now) {
    WorkerAgenda<T> agenda = batch.agenda;
    batch.isRunning = false;
    budget.ended(batch, agenda.ended(batch, hasSucceeded, now));
    for (TaskNode<T> task : batch.nodes) {
      task.runs.remove(batch);
      task.candidatesVersion = -1;
      demand.reopen(task, State.PARKED);
      demand.open(task);
    }
    fleet.toFill.add(agenda);
    if (agenda.helped != null && agenda.helped.isRunning && agenda.isIdle()) {
      fleet.reviewBy(agenda.helped.agenda, now);
    }
  }

  /** A task of a batch that was to start has not been sent, and is to be placed anew. */
  public void withdraw(Batch<T> batch, TaskNode<T> task) {
    batch.remove(task);
    task.candidatesVersion = -1;
    demand.open(task);
  }

  /** As {@link #withdraw}, but the task is left alone until the caller resumes it. */
  public void hold(Batch<T> batch, TaskNode<T> task) {
    batch.remove(task);
    task.state = task.state == State.IDLE ? State.HELD : task.state;
  }

  public void resume(TaskNode<T> task) {
    demand.reopen(task, State.HELD);
  }

  /** The worker has given up these tasks, which may be none. */
  public void recalled(Decision.Recall<T> recall, Collection<TaskNode<T>> tasks, long now) {
    Batch<T> batch = recall.batch();
    WorkerAgenda<T> helper = fleet.agendaOf(recall.helper(), now);
    helper.isRecalling &= helper.helped != batch;
    if (tasks.isEmpty()) {
      // A worker keeps a task whose input is on its way, so its refusal is not final.
      batch.notRecalledBefore = now + (now - batch.startedAt) / 2;
    }
    for (TaskNode<T> task : tasks) {
      batch.remove(task);
      task.candidatesVersion = -1;
      if (task.state == State.IDLE && fleet.helpersFor(task, null, now).contains(helper)) {
        fleet.plan(task, helper);
        fleet.reviewBy(helper, now);
      } else {
        demand.open(task);
      }
      overtaken.add(batch);
    }
  }

  /** The worker has fallen silent, returned, been cordoned or been lost. */
  public void workerChanged(WorkerId worker, boolean isSilent, long now) {
    WorkerAgenda<T> agenda = fleet.agendaOf(worker, now);
    if (agenda.isSilent && !isSilent) {
      agenda.resume(now);
      fleet.reviewBy(agenda, now);
    }
    agenda.isSilent = isSilent;
    fleet.forgetCandidates();
    replan(agenda);
    parkedUntil = now;
  }

  private void replan(WorkerAgenda<T> agenda) {
    for (Backlog<T> backlog : agenda.backlogs) {
      for (TaskNode<T> task : List.copyOf(backlog.tasks)) {
        backlog.remove(task);
        demand.open(task);
      }
    }
    agenda.batches.forEach(batch -> batch.nodes.forEach(demand::open));
  }

  /** When to ask for decisions again, if no event comes first. */
  public OptionalLong nextDecision() {
    OptionalLong review = fleet.nextReview();
    return parked.isEmpty()
        ? review
        : OptionalLong.of(Math.min(parkedUntil, review.orElse(parkedUntil)));
  }

  /** The caller carries these out in order, and asks again until there are none. */
  public List<Decision<T>> decide(long now) {
    for (Batch<T> batch : overtaken) {
      if (batch.isRunning && batch.isNeedless()) {
        decisions.add(new Decision.Stop<>(batch));
      }
    }
    overtaken.clear();
    if (now >= parkedUntil) {
      parked.forEach(task -> demand.reopen(task, State.PARKED));
      parked.clear();
    }
    List<Decision<T>> hung = new ArrayList<>();
    do {
      placeOpenTasks(now);
      for (var due = fleet.takeDue(now); due.isPresent(); due = fleet.takeDue(now)) {
        review(due.get(), hung, now);
      }
      while (!fleet.toFill.isEmpty()) {
        fill(fleet.toFill.removeFirst(), now);
      }
    } while (demand.hasOpenTasks());
    List<Decision<T>> made = decisions;
    made.addAll(hung);
    decisions = new ArrayList<>();
    return made;
  }

  private void placeOpenTasks(long now) {
    for (var next = demand.nextStartable(); next.isPresent(); next = demand.nextStartable()) {
      TaskNode<T> task = next.get();
      if (task.wouldBeHedge() && !mayHedgeStuck(task)) {
        park(task, now);
        continue;
      }
      Optional<WorkerId> home = facts.homeOf(task.subject);
      if (home.isEmpty()) {
        park(task, now);
        decisions.add(new Decision.Unplaceable<>(task.subject));
        continue;
      }
      WorkerAgenda<T> agenda = fleet.agendaOf(home.get(), now);
      size(task);
      fleet.plan(task, agenda);
      fleet.reviewBy(agenda, now);
    }
  }

  private void size(TaskNode<T> task) {
    if (task.work == 0) {
      task.work = WORK_OF_ANY_TASK + facts.workOf(task.subject);
    }
  }

  /** A silent worker may return at any moment, but one that hangs will not. */
  private boolean mayHedgeStuck(TaskNode<T> task) {
    return task.runs.stream().anyMatch(Batch::isHung)
        || (budget.allowsForSilent() && facts.mayHedge(task.subject));
  }

  private void park(TaskNode<T> task, long now) {
    if (parked.isEmpty()) {
      parkedUntil = now + PARKING_TIME;
    }
    task.state = State.PARKED;
    parked.add(task);
  }

  /** Looks for workers that would end this one's tasks sooner, the cheapest way first. */
  private void review(WorkerAgenda<T> agenda, List<Decision<T>> hung, long now) {
    if (agenda.isSilent || agenda.isIdle()) {
      return;
    }
    for (Batch<T> batch : agenda.batches) {
      if (batch.size() > 0) {
        batch.observe(facts.observe(batch), now);
      }
      if (batch.isHung()) {
        hung.add(new Decision.Hung<>(batch));
        batch.nodes.forEach(demand::open);
      }
    }
    balancer.relieve(agenda, now);
    List<Decision<T>> recalls = balancer.recall(agenda, now);
    decisions.addAll(recalls);
    for (Batch<T> batch : List.copyOf(agenda.batches)) {
      if (recalls.isEmpty() && budget.allowsForSlow()) {
        hedger.ofRun(batch, now).forEach(it -> start(it, Batch.Reason.SLOW_RUN, now));
      }
    }
    fleet.toFill.add(agenda);
    reviewLater(agenda, now);
  }

  private void reviewLater(WorkerAgenda<T> agenda, long now) {
    long part = (long) (agenda.timeLeftWith(0, now) / REVIEWS_OF_TIME_LEFT);
    fleet.reviewBy(agenda, now + Math.clamp(part, SOONEST_REVIEW, LATEST_REVIEW));
  }

  /** Sends a worker enough to stay busy. */
  private void fill(WorkerAgenda<T> agenda, long now) {
    for (Backlog<T> backlog : agenda.backlogs) {
      while (!backlog.tasks.isEmpty() && !backlog.isStalled && hasRoom(backlog, now)) {
        List<TaskNode<T>> tasks = nextMessage(backlog);
        if (!tasks.isEmpty()) {
          start(new Hedger.Hedge<>(agenda, tasks), Batch.Reason.NEEDED, now);
        }
      }
    }
    agenda.backlogs.removeIf(backlog -> backlog.tasks.isEmpty());
    if (!agenda.hasReview && !agenda.isIdle()) {
      reviewLater(agenda, now);
    }
  }

  /** A batch that is overdue may have only one long task left, and leave the other cores idle. */
  private boolean hasRoom(Backlog<T> backlog, long now) {
    WorkerAgenda<T> agenda = backlog.agenda;
    long sent =
        agenda.batches.stream()
            .filter(batch -> batch.stage == backlog.stage && batch.part == backlog.part)
            .filter(batch -> !batch.isHung())
            .count();
    return sent < MESSAGES_AT_ONCE
        || (sent <= agenda.cores() && agenda.condition.queue() < 1 && agenda.isOverdue(now))
        || facts.sharesWork(backlog.tasks.getFirst().subject);
  }

  private List<TaskNode<T>> nextMessage(Backlog<T> backlog) {
    WorkerAgenda<T> agenda = backlog.agenda;
    int fewest = 2 * agenda.cores() - 1;
    double enough = (double) MESSAGE_TIME * agenda.cores() * agenda.pace();
    boolean takesAll =
        backlog.time() < MESSAGES_AT_ONCE * enough
            || facts.sharesWork(backlog.tasks.getFirst().subject);
    List<TaskNode<T>> tasks = new ArrayList<>();
    double time = 0;
    while (!backlog.tasks.isEmpty()
        && !backlog.isStalled
        && (takesAll || tasks.size() < fewest || time < enough)) {
      TaskNode<T> task = backlog.tasks.getFirst();
      backlog.remove(task);
      if (demand.needsRun(task)) {
        switch (demand.blockIfInputIsMissing(task)) {
          case NONE -> {
            tasks.add(task);
            time += task.time();
          }
          case SOME_OUTPUTS -> {}
          case WHOLE_STAGE -> {
            backlog.isStalled = true;
            task.stalls = backlog;
          }
        }
      }
    }
    return tasks;
  }

  private void start(Hedger.Hedge<T> runs, Batch.Reason reason, long now) {
    WorkerAgenda<T> agenda = runs.helper();
    runs.tasks().forEach(this::size);
    Batch<T> batch = new Batch<>(agenda, runs.tasks(), reason, now);
    agenda.started(batch);
    budget.started(batch);
    demand.started(batch);
    decisions.add(new Decision.Start<>(batch));
    if (!agenda.hasReview) {
      reviewLater(agenda, now);
    }
  }
}
