package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.TaskNode.Goal;
import io.stowage.scheduler.TaskNode.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Workers of one core and uneven speeds that only let time pass, for a scheduler. Each leads one
 * slice, which two others hold too. Every task reads all outputs of the stage before.
 */
final class UnevenFleet implements Facts<UnevenFleet.Split> {
  static final long SECOND = 1_000_000_000;
  private static final long ONE_WAY = SECOND / 1000;

  /** One task, which takes a typical worker {@code time}. */
  static final class Split {
    final int stage;
    final int index;
    final List<Node> holders;
    long time;
    @Nullable Node output;

    Split(int stage, int index, List<Node> holders, long time) {
      this.stage = stage;
      this.index = index;
      this.holders = holders;
      this.time = time;
    }
  }

  /** A batch on its worker. It can compute from {@code fetchedAt}. */
  private static final class Message {
    final Batch<Split> batch;
    final Deque<Split> unstarted;
    final List<Split> done = new ArrayList<>();
    long fetchedAt;

    Message(Batch<Split> batch) {
      this.batch = batch;
      this.unstarted = new ArrayDeque<>(batch.tasks());
    }
  }

  /** A worker. */
  final class Node {
    final WorkerId id;
    double speed = 1;

    /** What its heartbeats say, which may be wrong. */
    Condition reported = new Condition(1, 1, 0, false);

    /** How long a reader waits for an output that lies here. */
    long sendingTime;

    /**
     * Other jobs' tasks that take turns at its core, and until when they keep all others from it.
     */
    int otherJobs;

    long takenUntil;
    int startedTasks;
    private final Deque<Message> messages = new ArrayDeque<>();
    private @Nullable Message current;

    private Node(WorkerId id) {
      this.id = id;
    }

    private void work() {
      Message message =
          messages.stream().filter(it -> it.fetchedAt <= now).findFirst().orElse(null);
      if (current != null || message == null || now < takenUntil) {
        return;
      }
      if (message.unstarted.isEmpty()) {
        messages.remove(message);
        after(ONE_WAY, () -> answer(message, true));
        work();
        return;
      }
      Split split = message.unstarted.remove();
      startedTasks++;
      current = message;
      after(
          (long) ((double) split.time * (1 + otherJobs) / speed),
          () -> {
            if (current == message) {
              current = null;
              message.done.add(split);
              work();
            }
          });
    }

    private void drop(Message message) {
      current = current == message ? null : current;
      messages.remove(message);
      work();
    }
  }

  private record Event(long at, long number, Runnable action) {}

  final List<Node> nodes;
  final SplittableRandom random;
  boolean sharesWork;
  double guessedShare = 2.0 / 3;

  /** The typical time of all tasks, and of the second runs that were started. */
  long neededTime;

  long hedgedTime;
  int recalledTasks;
  int sentMessages;

  /** How often the scheduler has asked something, which stands for its own time. */
  long questions;

  private final Map<WorkerId, Node> byId = new HashMap<>();
  private final List<List<Node>> copysets;
  private final List<StageNode<Split>> stages = new ArrayList<>();
  private final Map<Batch<Split>, Message> sent = new HashMap<>();
  private final List<Split> onSlowSenders = new ArrayList<>();
  private final Scheduler<Split> scheduler = new Scheduler<>(this);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  private long eventCount;
  private long now;
  private long taskTime;
  private int unfinished;

  UnevenFleet(int workers, long seed) {
    random = new SplittableRandom(seed);
    nodes = IntStream.range(0, workers).mapToObj(i -> new Node(new WorkerId("w" + i))).toList();
    nodes.forEach(node -> byId.put(node.id, node));
    int scatter = random.nextInt(2, workers);
    copysets =
        IntStream.range(0, workers)
            .mapToObj(
                i ->
                    IntStream.of(i, i + 1, i + scatter)
                        .mapToObj(n -> nodes.get(n % workers))
                        .toList())
            .toList();
  }

  long now() {
    return now;
  }

  void after(long time, Runnable action) {
    events.add(new Event(now + time, eventCount++, action));
  }

  /** Tasks take up to a tenth more or less than {@code time}. Returns the job's time. */
  long runJob(int stageCount, int tasksPerWorker, long time) {
    for (int i = 0; i < stageCount; i++) {
      run(newStage(tasksPerWorker, time));
    }
    return now;
  }

  List<Split> newStage(int tasksPerWorker, long time) {
    taskTime = time;
    var times = new SplittableRandom(stages.size());
    return IntStream.range(0, tasksPerWorker * nodes.size())
        .mapToObj(
            i ->
                new Split(
                    stages.size(),
                    i,
                    copysets.get(i / tasksPerWorker),
                    (long) ((double) time * times.nextDouble(0.9, 1.1))))
        .toList();
  }

  void run(List<Split> splits) {
    stages.add(new StageNode<>(splits, _ -> 0));
    stages.getLast().tasks().forEach(task -> scheduler.want(task, Goal.ENDED_ONCE));
    neededTime += splits.stream().mapToLong(split -> split.time).sum();
    unfinished = splits.size();
    while (true) {
      for (var todo = scheduler.decide(now); !todo.isEmpty(); todo = scheduler.decide(now)) {
        todo.forEach(this::carryOut);
      }
      if (unfinished == 0) {
        return;
      }
      long next = scheduler.nextDecision().orElse(Long.MAX_VALUE);
      now = events.isEmpty() ? next : Math.min(next, events.element().at());
      if (now > 3600 * SECOND) {
        throw new AssertionError("the job does not end");
      }
      while (!events.isEmpty() && events.element().at() <= now) {
        events.remove().action().run();
      }
    }
  }

  private void carryOut(Decision<Split> decision) {
    switch (decision) {
      case Decision.Start(Batch<Split> batch) -> start(batch);
      case Decision.Stop(Batch<Split> batch) -> stop(batch);
      case Decision.Recall<Split> recall -> after(ONE_WAY, () -> surrender(recall));
      case Decision.Hung<Split> _, Decision.Unplaceable<Split> _ ->
          throw new AssertionError(decision);
    }
  }

  private void start(Batch<Split> batch) {
    var message = new Message(batch);
    sent.put(batch, message);
    sentMessages++;
    if (batch.reason() != Batch.Reason.NEEDED || batch.first().output != null) {
      hedgedTime += batch.tasks().stream().mapToLong(split -> split.time).sum();
    }
    Node node = node(batch.worker());
    message.fetchedAt = now + ONE_WAY;
    for (Split input : onSlowSenders) {
      if (batch.first().stage == 1 && input.output != null) {
        message.fetchedAt = Math.max(message.fetchedAt, now + input.output.sendingTime);
      }
    }
    node.messages.add(message);
    after(message.fetchedAt - now, node::work);
  }

  private void stop(Batch<Split> batch) {
    Optional.ofNullable(sent.get(batch))
        .ifPresent(
            message -> {
              node(batch.worker()).drop(message);
              answer(message, false);
            });
  }

  private void surrender(Decision.Recall<Split> recall) {
    Message message = sent.get(recall.batch());
    List<Split> given =
        message == null || isFetching(recall.batch())
            ? List.of()
            : recall.tasks().stream().filter(message.unstarted::contains).limit(1).toList();
    if (message != null) {
      message.unstarted.removeAll(given);
    }
    recalledTasks += given.size();
    scheduler.recalled(recall, given.stream().map(this::taskOf).toList(), now);
  }

  private void answer(Message message, boolean hasSucceeded) {
    if (sent.remove(message.batch) == null) {
      return;
    }
    scheduler.ended(message.batch, hasSucceeded, now);
    Node node = node(message.batch.worker());
    for (Split split : hasSucceeded ? message.done : List.<Split>of()) {
      unfinished -= split.output == null ? 1 : 0;
      if (split.output == null || split.output.sendingTime > 0) {
        split.output = node;
        scheduler.outputChanged(taskOf(split), Output.READABLE);
      }
    }
    if (onSlowSenders.removeIf(it -> it.output != null && it.output.sendingTime == 0)
        && onSlowSenders.isEmpty()) {
      sent.values().forEach(reader -> reader.fetchedAt = Math.min(reader.fetchedAt, now + ONE_WAY));
      nodes.forEach(reader -> after(ONE_WAY, reader::work));
    }
  }

  /** From now on, a worker takes this long to send the first stage's outputs that it has. */
  void makeSlowSender(Node node, long sendingTime, Output state) {
    node.sendingTime = sendingTime;
    node.reported = new Condition(1, 0.1, 0, true);
    for (TaskNode<Split> task : stages.getFirst().tasks()) {
      if (task.subject.output == node) {
        onSlowSenders.add(task.subject);
        scheduler.outputChanged(task, state);
      }
    }
    for (Node reader : nodes) {
      reader.messages.forEach(it -> it.fetchedAt = now + sendingTime);
      after(sendingTime, reader::work);
    }
    after(SECOND, this::reportWaits);
  }

  private void reportWaits() {
    Set<TaskNode<Split>> awaited = new LinkedHashSet<>();
    onSlowSenders.forEach(split -> awaited.add(taskOf(split)));
    for (Node node : nodes) {
      node.messages.stream()
          .filter(it -> isFetching(it.batch) && it.batch.first().stage == 1)
          .forEach(it -> scheduler.awaits(it.batch, awaited, now));
    }
    if (!awaited.isEmpty()) {
      after(SECOND / 4, this::reportWaits);
    }
  }

  private boolean isFetching(Batch<Split> batch) {
    Message message = sent.get(batch);
    return message != null && now < message.fetchedAt;
  }

  private TaskNode<Split> taskOf(Split split) {
    return stages.get(split.stage).tasks().get(split.index);
  }

  private Node node(WorkerId id) {
    return Optional.ofNullable(byId.get(id)).orElseThrow();
  }

  @Override
  public List<Input<Split>> inputsOf(Split split) {
    questions++;
    return split.stage == 0
        ? List.of()
        : List.of(new Input<>(stages.get(split.stage - 1), Optional.empty(), true));
  }

  /** The scheduler guesses too low, and is not told how tasks differ. */
  @Override
  public long workOf(Split split) {
    return (long) (guessedShare * (double) taskTime);
  }

  @Override
  public Optional<WorkerId> homeOf(Split split) {
    questions++;
    return Optional.of(split.holders.getFirst().id);
  }

  @Override
  public List<WorkerId> candidatesOf(Split split) {
    questions++;
    return split.holders.stream().map(node -> node.id).toList();
  }

  @Override
  public boolean isPinned(Split split) {
    questions++;
    return false;
  }

  @Override
  public boolean sharesWork(Split split) {
    return sharesWork;
  }

  @Override
  public boolean tryPayForMessage(Split split) {
    return true;
  }

  @Override
  public boolean isLimitedByLink(Split split, WorkerId worker) {
    return false;
  }

  @Override
  public boolean mayHedge(Split split) {
    return true;
  }

  @Override
  public Condition conditionOf(WorkerId worker) {
    questions++;
    return node(worker).reported;
  }

  @Override
  public Observation observe(Batch<Split> batch) {
    questions++;
    Node node = node(batch.worker());
    Activity computing = node.reported.speed() >= 0.7 ? Activity.COMPUTING : Activity.UNEXPLAINED;
    return new Observation(
        isFetching(batch) ? Activity.WAITING : computing,
        false,
        0,
        node.messages.size() + node.otherJobs);
  }
}
