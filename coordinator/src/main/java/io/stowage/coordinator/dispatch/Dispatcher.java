package io.stowage.coordinator.dispatch;

import io.stowage.catalog.placement.Placement;
import io.stowage.coordinator.tiling.Feed;
import io.stowage.coordinator.tiling.HomeAssignment;
import io.stowage.coordinator.tiling.Homes;
import io.stowage.coordinator.tiling.Relays;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the stages of one attempt on the workers. A task that fails because of its worker is run
 * again on another worker that holds its data. A task output that is lost is never waited for: it
 * is recomputed when a later task needs it, and so are its own lost inputs, recursively.
 */
public final class Dispatcher {
  private static final int MOST_LAUNCHES = 8;

  /** Stages of relays have ids of their own, apart from the plan's. */
  private static final int FIRST_RELAY_ID = 1 << 21;

  private final long attempt;
  private final Execution execution;
  private final Holdings holdings;
  private final Pacer pacer;
  private final Messages messages;
  private final Stragglers stragglers = new Stragglers();
  private final Set<Call> running = new LinkedHashSet<>();

  /** Holds at most one entry for each running call. */
  private final BlockingQueue<Call> ended = new LinkedBlockingQueue<>();

  private Unavailable lastRefusal = Unavailable.noWorker();
  private int nextRelayId = FIRST_RELAY_ID;
  private Counters relayed = Counters.ZERO;
  private final Set<WorkerId> employed = new HashSet<>();
  private long repeatedBytes;
  private int retries;
  private Placement assignedPlacement = Placement.NONE;
  private HomeAssignment assignment = new HomeAssignment(Placement.NONE, _ -> true, _ -> 0, 0);

  /** A dispatcher that numbers its tasks from {@code firstTask}. */
  public Dispatcher(
      long attempt, Execution execution, Holdings holdings, Pacer pacer, int firstTask) {
    this.attempt = attempt;
    this.execution = execution;
    this.holdings = holdings;
    this.pacer = pacer;
    this.messages = new Messages(attempt, holdings, firstTask);
  }

  /**
   * Runs these stages concurrently until every task has reported.
   *
   * @param fan see {@link Relays#of}
   */
  public void run(List<StageRun> stages, int fan) throws InterruptedException {
    List<StageRun> relays =
        stages.stream().flatMap(stage -> relaysFor(stage, fan).stream()).toList();
    run(relays);
    relayed =
        relays.stream()
            .flatMap(stage -> stage.reports().stream())
            .map(TaskReport::counters)
            .reduce(relayed, Counters::plus);
    run(stages);
  }

  private void run(List<StageRun> stages) throws InterruptedException {
    stages.forEach(holdings::add);
    complete(stages.stream().flatMap(stage -> stage.runs().stream()).toList(), SlotRun::isReported);
  }

  /** Reroutes those exchanges of a stage that need relays, and returns a stage of them for each. */
  private List<StageRun> relaysFor(StageRun stage, int fan) {
    List<StageRun> stages = new ArrayList<>();
    Homes homes = homes(attempt + nextRelayId);
    stage
        .receivers()
        .forEach(
            (node, receivers) -> {
              PhysicalPlan exchange = stage.plan().nodes().toList().get(node);
              List<Piece> senders =
                  holdings.pieces(((HeldScan) exchange.input().operator()).held());
              Relays.of(
                      exchange, senders, receivers.stream().map(SlotRun::slot).toList(), fan, homes)
                  .ifPresent(
                      relays -> stages.add(stage.reroute(node, receivers, relays, nextRelayId++)));
            });
    return stages;
  }

  /** Where the attempt's tasks should run, given the current state of the cluster. */
  public Homes homes() {
    return homes(attempt);
  }

  /**
   * Workers are assigned to copysets anew only when the placement changes, so that all outputs of
   * one slice stay on one worker.
   */
  private Homes homes(long seed) {
    Placement placement = holdings.topology().placement();
    if (!placement.equals(assignedPlacement)) {
      assignedPlacement = placement;
      assignment =
          new HomeAssignment(
              placement, holdings::isUsable, execution.clusterLoad()::tasksPerCore, attempt);
    }
    return new Homes(holdings.topology(), assignment, seed);
  }

  /** Recomputes the lost task outputs of these finished stages. */
  public void restore(Collection<Integer> held) throws InterruptedException {
    holdings.refresh();
    complete(
        held.stream().flatMap(id -> holdings.stage(id).runs().stream()).toList(),
        run -> run.isAvailable(holdings));
  }

  /** Frees a stage's output. If a later stage's output is lost, this one is recomputed too. */
  public void release(StageRun stage) {
    execution.release(stage.pieces());
    stage.runs().forEach(SlotRun::release);
  }

  /**
   * Frees the outputs that are not {@code needed}, if some worker holds over {@code bytes} of one.
   * Smaller ones are not worth the messages, and make recovery cheap until the attempt ends.
   */
  public void releaseAllBut(Set<Integer> needed, long bytes) {
    holdings.stages().stream()
        .filter(stage -> !needed.contains(stage.id()) && stage.largestHolding() > bytes)
        .forEach(this::release);
  }

  /** What the relays received. Those bytes are sent twice. */
  public Counters relayed() {
    return relayed;
  }

  /** The shuffled bytes of tasks whose work had been done before. */
  public long repeatedBytes() {
    return repeatedBytes;
  }

  /** How many tasks were started more than once, counting each repeat. */
  public int retries() {
    return retries;
  }

  /** How many workers were given a task. */
  public int workers() {
    return employed.size();
  }

  private void complete(List<SlotRun> targets, Predicate<SlotRun> isDone)
      throws InterruptedException {
    try {
      boolean settled = false;
      while (!targets.stream().allMatch(isDone)) {
        if (!settled || running.isEmpty()) {
          launch(startable(targets.stream().filter(isDone.negate()).toList()), true);
        }
        Optional<Call> call = pacer.await(ended, Stragglers.SAMPLE_INTERVAL);
        stragglers.sample(running, execution.clusterLoad(), pacer.nanos());
        settled = call.isPresent() ? receive(call.get()) : watch();
      }
    } finally {
      for (Call call : running) {
        call.outcomes().cancel(true);
        call.slots().forEach(run -> run.ended(call.worker()));
      }
      running.clear();
    }
  }

  /**
   * The wanted tasks that can start now, plus the earlier tasks that must be run again before the
   * other wanted ones can start.
   */
  private Set<SlotRun> startable(List<SlotRun> wanted) {
    Set<SlotRun> startable = new LinkedHashSet<>();
    Map<Integer, List<SlotRun>> lostOf = new HashMap<>();
    Set<SlotRun> seen = new HashSet<>(wanted);
    Deque<SlotRun> open = new ArrayDeque<>(wanted);
    while (!open.isEmpty()) {
      SlotRun run = open.poll();
      if (run.runners() == 0) {
        List<SlotRun> missing = missingInputs(run, lostOf);
        missing.stream().filter(seen::add).forEach(open::add);
        if (missing.isEmpty()) {
          startable.add(run);
        }
      }
    }
    return startable;
  }

  private List<SlotRun> missingInputs(SlotRun run, Map<Integer, List<SlotRun>> lostOf) {
    List<SlotRun> missing = new ArrayList<>();
    for (Feed feed : run.slot().feeds().values()) {
      missing.addAll(
          switch (feed) {
            case Feed.Senders(int held) ->
                lostOf.computeIfAbsent(held, _ -> lost(holdings.stage(held).runs().stream()));
            case Feed.Local(int held, List<Integer> pieces) ->
                lost(pieces.stream().map(holdings.stage(held).runs()::get));
            case Feed.Aligned(int held, List<Integer> pieces) ->
                lost(pieces.stream().map(holdings.stage(held).runs()::get));
            case Feed.Shares(int held, List<Integer> pieces, boolean _) ->
                lost(pieces.stream().map(holdings.stage(held).runs()::get));
            case Feed.Files _, Feed.Stretch _ -> List.<SlotRun>of();
          });
    }
    return missing;
  }

  private List<SlotRun> lost(Stream<SlotRun> runs) {
    return runs.filter(run -> !run.isAvailable(holdings)).toList();
  }

  /**
   * Sends one message for each stage, scheme and worker. If no worker can take a task, that is an
   * error only when the task is {@code needed}; a speculative one is simply skipped.
   */
  private void launch(Collection<SlotRun> runs, boolean needed) {
    record Part(StageRun stage, Optional<Scheme> cuts) {}
    Homes homes = homes();
    Map<WorkerId, Long> load = new HashMap<>();
    Map<Part, List<SlotRun>> parts =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    run -> new Part(run.stage(), run.slot().cuts()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    parts.forEach(
        (part, slots) -> {
          Stage stage = messages.stage(part.stage(), part.cuts(), Messages.exchanges(slots));
          Map<WorkerId, List<SlotRun>> seated = new LinkedHashMap<>();
          for (SlotRun run : slots) {
            Optional<WorkerId> seat =
                run.slot()
                    .seats(holdings, worker -> load.getOrDefault(worker, 0L))
                    .filter(run::mayTry)
                    .findFirst()
                    .filter(_ -> run.launches() < MOST_LAUNCHES);
            if (seat.isPresent()) {
              load.merge(seat.get(), 1L, Long::sum);
              seated.computeIfAbsent(seat.get(), _ -> new ArrayList<>()).add(run);
            } else if (needed) {
              throw lastRefusal;
            }
          }
          seated.forEach((worker, own) -> send(stage, worker, own, homes));
        });
  }

  private void send(Stage stage, WorkerId worker, List<SlotRun> runs, Homes homes) {
    List<Task> tasks = runs.stream().map(run -> messages.task(run, worker, homes)).toList();
    for (SlotRun run : runs) {
      retries += run.launches() > 0 ? 1 : 0;
      run.started(worker);
    }
    Call call = new Call(worker, runs, pacer.nanos(), execution.run(stage, tasks));
    running.add(call);
    employed.add(worker);
    var _ = call.outcomes().whenComplete((_, _) -> ended.add(call));
  }

  /** Records the outcomes of a batch. Returns true if they make no further task ready to start. */
  private boolean receive(Call call) {
    if (!running.remove(call)) {
      return true;
    }
    stragglers.ended(call, pacer.nanos());
    List<TaskOutcome> outcomes = call.outcomes().join();
    boolean settled = true;
    for (int i = 0; i < outcomes.size(); i++) {
      SlotRun run = call.slots().get(i);
      run.ended(call.worker());
      settled &= !run.isReported() && outcomes.get(i) instanceof TaskOutcome.Done;
      switch (outcomes.get(i)) {
        case TaskOutcome.Done(TaskReport report) -> accept(run, report, call.worker());
        case TaskOutcome.Failed(Fault fault) -> learnFrom(fault, run, call.worker());
      }
    }
    return settled;
  }

  private void accept(SlotRun run, TaskReport report, WorkerId worker) {
    if (run.isReported()) {
      repeatedBytes += report.counters().shuffledBytes();
    }
    if (!run.isReported() || (!run.isAvailable(holdings) && report.files().isEmpty())) {
      run.accept(report, worker);
    }
  }

  private void learnFrom(Fault fault, SlotRun run, WorkerId worker) {
    switch (fault) {
      case Fault.WorkerLost(WorkerId culprit) -> holdings.lose(culprit);
      case Fault.BadCopy(FileId file, String reason) -> {
        holdings.distrust(file, worker);
        lastRefusal = new Unavailable(SqlState.DATA_CORRUPTED, reason);
      }
      case Fault.Declined(SqlState state, String reason) -> {
        run.declinedBy(worker);
        lastRefusal = new Unavailable(state, reason);
      }
      case Fault.JobError(SqlState state, String message) ->
          throw new StowageException(state, message);
    }
  }

  /**
   * Called while no batch finishes. Abandons the batches of dead workers, and starts speculative
   * tasks for stragglers.
   */
  private boolean watch() {
    holdings.refresh();
    for (Call call : List.copyOf(running)) {
      if (!holdings.isUsable(call.worker())) {
        running.remove(call);
        call.outcomes().cancel(true);
        call.slots().forEach(run -> run.ended(call.worker()));
      }
    }
    Map<Integer, List<SlotRun>> lostOf = new HashMap<>();
    launch(
        stragglers.among(running).stream()
            .flatMap(call -> call.slots().stream())
            .filter(
                run ->
                    run.runners() == 1
                        && !run.isAvailable(holdings)
                        && missingInputs(run, lostOf).isEmpty())
            .toList(),
        false);
    return false;
  }
}
