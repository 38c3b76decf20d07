package io.stowage.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.rpc.NodeAddress;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Workers of one core that only let time pass, for a real dispatcher on one thread. It knows which
 * outputs really exist, and checks every task that it is sent against that.
 */
final class SimulatedFleet implements DispatchClock {
  static final long SECOND = 1_000_000_000;
  private static final long STEP = SECOND / 20;

  /** How long the coordinator takes to notice a pause or a crash. */
  private static final long NOTICE = SECOND;

  /** How long the dispatcher may act on what was true before. */
  private static final long LAG = SECOND / 2;

  private static final long RECEIVERS_PATIENCE = 3 * SECOND / 2;
  private static final long LIFE_OF_NEWS = 10 * SECOND;
  private static final int FIRST_FORWARDER = 1 << 21;
  private static final long LONGEST_JOB = 3600 * SECOND;
  private static final long NEVER = Long.MAX_VALUE / 2;
  private static final DataSize OUTPUT = new DataSize(10, 100);

  private static final TaskOutcome SURRENDERED =
      new TaskOutcome.Failed(new TaskFault.Surrendered());

  /** A task, as a stage and a partition. */
  record Share(int stage, int partition) {}

  /** A task that a worker was sent. */
  record Launch(Share share, WorkerId worker, long at) {}

  private record Batch(
      Stage stage,
      long sentAt,
      List<Task> tasks,
      List<TaskOutcome> outcomes,
      Set<Integer> surrendered,
      Fetching fetching,
      CompletableFuture<List<TaskOutcome>> answer) {}

  /** What a batch has been told of its senders. */
  private static final class Fetching {
    final Map<Integer, Redirection.Move> moves = new HashMap<>();
    final Map<WorkerId, Long> knownAbsentAt = new HashMap<>();

    /** When each output was first missed, by its task and the start of its worker's pause. */
    final Map<List<Long>, Long> missedAt = new HashMap<>();

    TaskOutput placeOf(TaskOutput output) {
      Redirection.Move move = moves.get(output.task());
      return move == null
          ? output
          : placeOf(new TaskOutput(move.to(), move.worker(), output.interval(), output.measure()));
    }
  }

  /** A worker, through all its processes. */
  final class Node {
    final WorkerId id;
    private final Deque<Batch> batches = new ArrayDeque<>();
    private final Set<Integer> outputs = new HashSet<>();
    private final Set<Share> reported = new HashSet<>();
    private long incarnation;
    private WorkerState state = WorkerState.UP;
    private boolean isUp = true;
    private long pausedAt = NEVER;
    private long silentAt = NEVER;
    private long lastSilent = -NEVER;
    private long cordonedAt = NEVER;
    private WorkerActivity heartbeat = WorkerActivity.NONE;
    private long heartbeatAt;
    private long computed;
    private @Nullable Batch started;

    /** It computes at one part in so many of the usual speed, as its heartbeats say. */
    int slowness = 1;

    double queue;

    /** How long a reader waits for the outputs that it has. */
    long sendingTime;

    private long lastLagging = -NEVER;

    /** The workers from which it cannot fetch. */
    final Set<Node> unreached = new HashSet<>();

    private Node(WorkerId id) {
      this.id = id;
    }

    boolean isWell() {
      return isUp && state == WorkerState.UP && silentAt == NEVER && cordonedAt == NEVER;
    }

    void pause(long time) {
      pausedAt = now;
      seemSilent(time);
      after(time, () -> pausedAt = NEVER);
    }

    /** Only its heartbeats are lost. */
    void seemSilent(long time) {
      silentAt = now + NOTICE;
      after(time, () -> silentAt = NEVER);
    }

    void stop(long notice, long absence) {
      cordonedAt = now;
      after(notice, () -> crash(absence));
    }

    void crash(long absence) {
      isUp = false;
      outputs.clear();
      reported.clear();
      computed = 0;
      after(NOTICE, () -> register(WorkerState.DEAD));
      after(
          NOTICE + absence,
          () -> {
            isUp = true;
            cordonedAt = NEVER;
            incarnation++;
            register(WorkerState.UP);
          });
    }

    private CompletableFuture<Boolean> ping() {
      return pausedAt == NEVER
          ? CompletableFuture.completedFuture(isUp)
          : new CompletableFuture<>();
    }

    private void register(WorkerState next) {
      state = next;
      topology = describe(topology.version() + 1);
    }

    private void step() {
      lastLagging = isLagging() ? now : lastLagging;
      lastSilent = now >= silentAt ? now : lastSilent;
      if (started != null && started.answer().isDone()) {
        computed = 0;
        started = null;
      }
      batches.removeIf(batch -> batch.answer().isDone());
      if (!isUp) {
        batches.forEach(
            batch -> batch.answer().complete(Collections.nCopies(batch.tasks().size(), lost(id))));
      } else if (pausedAt == NEVER && !batches.isEmpty()) {
        // A task that waits for a sender leaves the core to others.
        Optional.ofNullable(started)
            .or(() -> batches.stream().filter(it -> awaitedSenders(it).isEmpty()).findFirst())
            .ifPresent(this::work);
      }
    }

    private boolean hasStarted(Batch batch) {
      return started != null && started.tasks().getFirst().id() == batch.tasks().getFirst().id();
    }

    private boolean isLagging() {
      return slowness >= 4;
    }

    private List<TaskOutput> senders(Batch batch) {
      return Lists.transform(
          sendersOf(batch.stage(), batch.tasks().get(batch.outcomes().size())),
          batch.fetching()::placeOf);
    }

    private List<WorkerId> awaitedSenders(Batch batch) {
      Set<WorkerId> awaited = new LinkedHashSet<>();
      for (TaskOutput sender : senders(batch)) {
        if (isSlow(sender, batch) || (isAbsent(sender) && isPatient(sender, batch))) {
          awaited.add(sender.worker());
        }
      }
      return List.copyOf(awaited);
    }

    private boolean isSlow(TaskOutput sender, Batch batch) {
      return batch.outcomes().isEmpty() && now - batch.sentAt() < node(sender.worker()).sendingTime;
    }

    private boolean isAbsent(TaskOutput sender) {
      Node holder = node(sender.worker());
      return holder.pausedAt != NEVER || !holder.outputs.contains(sender.task());
    }

    private boolean isPatient(TaskOutput sender, Batch batch) {
      Node holder = node(sender.worker());
      Fetching fetching = batch.fetching();
      long missedAt =
          fetching.missedAt.computeIfAbsent(
              List.of((long) sender.task(), holder.pausedAt), _ -> now);
      return now - fetching.knownAbsentAt.getOrDefault(holder.id, -NEVER) < LIFE_OF_NEWS
          || now - missedAt < patience
          || (holder.outputs.contains(sender.task()) && now - holder.pausedAt < RECEIVERS_PATIENCE);
    }

    private WorkerActivity activity() {
      if (heartbeatAt != now) {
        heartbeatAt = now;
        heartbeat = describeBatches();
      }
      return heartbeat;
    }

    private WorkerActivity describeBatches() {
      return new WorkerActivity(
          0,
          0,
          batches.stream()
              .filter(batch -> isUp && !hasStarted(batch) && !batch.answer().isDone())
              .filter(batch -> !awaitedSenders(batch).isEmpty())
              .map(
                  batch ->
                      new WorkerActivity.StageProgress(
                          1,
                          batch.stage().id(),
                          0,
                          0,
                          false,
                          0,
                          batch.tasks().size(),
                          awaitedSenders(batch)))
              .toList(),
          0);
    }

    private void redirect(Redirection news) {
      for (Batch batch : batches) {
        if (batch.tasks().getFirst().id() == news.firstTask()) {
          for (Redirection.Move move : news.moves()) {
            assertThat(shares.get(move.to())).isEqualTo(shares.get(move.from()));
            batch.fetching().moves.put(move.from(), move);
            batch.fetching().moves.remove(move.to());
          }
          news.absentSenders().forEach(sender -> batch.fetching().knownAbsentAt.put(sender, now));
        }
      }
    }

    private void work(Batch batch) {
      Task task = batch.tasks().get(batch.outcomes().size());
      if (batch.surrendered().contains(task.id())) {
        finish(batch, SURRENDERED);
        return;
      }
      for (TaskOutput sender : hasStarted(batch) ? List.<TaskOutput>of() : senders(batch)) {
        if (isAbsent(sender) || unreached.contains(node(sender.worker()))) {
          failedFetches++;
          finish(batch, lost(sender.worker()));
          return;
        }
      }
      started = batch;
      computed += STEP / slowness;
      if (computed >= taskTime) {
        outputs.add(task.id());
        var report =
            new TaskReport(
                task.id(), List.of(OUTPUT), TaskCounters.ZERO, 0, List.of(), List.of(), List.of());
        finish(batch, new TaskOutcome.Done(report));
      }
    }

    private SurrenderedTasks surrender(List<Integer> offered, int count) {
      for (Batch batch : isUp && pausedAt == NEVER ? batches : List.<Batch>of()) {
        List<Integer> given =
            batch.tasks().stream()
                .skip(batch.outcomes().size() + 1L)
                .map(Task::id)
                .filter(task -> offered.contains(task) && !batch.surrendered().contains(task))
                .limit(count)
                .toList();
        if (batch.surrendered().addAll(given)) {
          return new SurrenderedTasks(given, 0);
        }
      }
      return SurrenderedTasks.NONE;
    }

    private void finish(Batch batch, TaskOutcome outcome) {
      computed = 0;
      started = null;
      batch.outcomes().add(outcome);
      if (batch.outcomes().size() == batch.tasks().size()) {
        for (int i = 0; i < batch.tasks().size(); i++) {
          if (batch.outcomes().get(i) instanceof TaskOutcome.Done) {
            reported.add(new Share(batch.stage().id(), batch.tasks().get(i).partition()));
          }
        }
        batch.answer().complete(batch.outcomes());
      }
    }
  }

  final List<Node> nodes;
  final List<Launch> launches = new ArrayList<>();

  /** Whether workers give up tasks that they have not started. */
  boolean surrenders;

  /** How long a reader waits for an absent sender without news. Long tasks wait longer. */
  long patience;

  int failedFetches;

  private final long taskTime;

  /** By the ids under which they were sent. Those of forwarders are their originals'. */
  private final Map<Integer, Share> shares = new HashMap<>();

  private final TreeMap<Long, List<Runnable>> agenda = new TreeMap<>();
  private ClusterTopology topology;
  private long now;

  SimulatedFleet(int workers, long taskTime) {
    this.taskTime = taskTime;
    nodes = IntStream.range(0, workers).mapToObj(i -> new Node(new WorkerId("w" + i))).toList();
    topology = describe(1);
  }

  void after(long time, Runnable event) {
    agenda.computeIfAbsent(now + time, _ -> new ArrayList<>()).add(event);
  }

  /** Runs stages in which every task reads every output of the stage before. */
  void runJob(int stages, int tasksOfEach) throws InterruptedException {
    var dispatcher =
        new TaskDispatcher(
            1,
            execution(),
            new AttemptDataTracker(Map.of(), () -> topology),
            new ExchangeRequestBudget(),
            this,
            0,
            proxy(DispatchListener.class, (_, _, _) -> null));
    for (int id = 0; id < stages; id++) {
      dispatcher.run(List.of(stage(id, tasksOfEach)), ExchangeRelayPlan.Limits.NONE);
    }
  }

  private StageExecution stage(int id, int tasks) {
    var any = new DeliveredProperties(Distribution.SCATTERED, List.of());
    var scan = new PhysicalPlan(MaterializedScan.whole(id - 1, List.of()), List.of(), any, OUTPUT);
    var plan =
        new PhysicalPlan(new Exchange(new ExchangeKind.Gather()), List.of(scan), any, OUTPUT);
    Map<Integer, AssignedInput> inputs =
        id == 0 ? Map.of() : Map.of(0, new AssignedInput.AllSenders(id - 1));
    return new StageExecution(
        id,
        plan,
        Optional.empty(),
        IntStream.range(0, tasks)
            .mapToObj(
                i ->
                    new TaskAssignment(
                        Optional.empty(),
                        i,
                        inputs,
                        IntStream.range(i, i + 3)
                            .mapToObj(n -> nodes.get(n % nodes.size()).id)
                            .toList()))
            .toList());
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public <T> Optional<T> await(BlockingQueue<T> events, Duration patience) {
    for (long end = now + patience.toNanos(); events.isEmpty() && now < end; ) {
      now += STEP;
      assertThat(now).as("the job's time").isLessThan(LONGEST_JOB);
      while (!agenda.isEmpty() && agenda.firstKey() <= now) {
        agenda.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      nodes.forEach(Node::step);
    }
    return Optional.ofNullable(events.poll());
  }

  private CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    Node node = node(tasks.getFirst().worker());
    assertThat(now - Math.min(node.silentAt, node.cordonedAt))
        .as("how long %s had been silent or cordoned when it got a task", node.id)
        .isLessThanOrEqualTo(LAG);
    for (Task task : tasks) {
      var share = new Share(stage.id(), task.partition());
      assertThat(nodes)
          .filteredOn(holder -> holder.reported.contains(share) && now - holder.lastSilent > LAG)
          .filteredOn(holder -> now - holder.lastLagging > LAG)
          .map(holder -> holder.id)
          .as("the workers that answer, and had the output of %s when it was run again", share)
          .isEmpty();
      shares.put(
          task.id(),
          stage.id() < FIRST_FORWARDER
              ? share
              : shares.get(sendersOf(stage, task).getFirst().task()));
      launches.add(new Launch(share, node.id, now));
    }
    var batch =
        new Batch(
            stage,
            now,
            tasks,
            new ArrayList<>(),
            new HashSet<>(),
            new Fetching(),
            new CompletableFuture<>());
    node.batches.add(batch);
    return batch.answer();
  }

  @SuppressWarnings("unchecked") // The arguments are those of AttemptExecution.run.
  private AttemptExecution execution() {
    ClusterLoad load =
        proxy(
            ClusterLoad.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isSilent" -> now >= node((WorkerId) arguments[0]).silentAt;
                  case "isCordoned" -> now >= node((WorkerId) arguments[0]).cordonedAt;
                  case "speed" -> 1.0 / node((WorkerId) arguments[0]).slowness;
                  case "tasksPerCore" -> node((WorkerId) arguments[0]).queue;
                  case "isLagging" -> node((WorkerId) arguments[0]).isLagging();
                  case "activity" -> node((WorkerId) arguments[0]).activity();
                  default -> method.invoke(ClusterLoad.UNKNOWN, arguments);
                });
    return proxy(
        AttemptExecution.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "run" -> run((Stage) arguments[0], (List<Task>) arguments[1]);
              case "surrender" ->
                  CompletableFuture.completedFuture(
                      surrenders
                          ? node((WorkerId) arguments[0])
                              .surrender((List<Integer>) arguments[1], (int) arguments[2])
                          : SurrenderedTasks.NONE);
              case "redirect" -> {
                node((WorkerId) arguments[0]).redirect((Redirection) arguments[1]);
                yield null;
              }
              case "ping" -> node((WorkerId) arguments[0]).ping();
              case "clusterLoad" -> load;
              default -> null;
            });
  }

  private static List<TaskOutput> sendersOf(Stage stage, Task task) {
    return task.sources().get(0) instanceof TaskInput.Senders senders
        ? senders.own().orElseGet(() -> stage.senders().getOrDefault(0, List.of()))
        : List.of();
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static TaskOutcome lost(WorkerId worker) {
    return new TaskOutcome.Failed(new TaskFault.WorkerLost(worker));
  }

  private Node node(WorkerId id) {
    return nodes.get(Integer.parseInt(id.name(), 1, id.name().length(), 10));
  }

  private ClusterTopology describe(long version) {
    SortedMap<WorkerId, RegisteredWorker> workers = new TreeMap<>();
    for (Node node : nodes) {
      var spec = new WorkerSpec(node.id, NodeAddress.loopback(1), node.id.name(), "", 1, 1 << 30);
      workers.put(node.id, new RegisteredWorker(spec, node.incarnation, "", node.state, false, 0));
    }
    return new ClusterTopology(version, workers, List.of(), ClusterPlacement.NONE, 1);
  }
}
