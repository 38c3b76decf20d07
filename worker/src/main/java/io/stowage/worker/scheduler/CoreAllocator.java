package io.stowage.worker.scheduler;

import static io.stowage.worker.scheduler.ScheduledTask.State.BLOCKED;
import static io.stowage.worker.scheduler.ScheduledTask.State.QUEUED;
import static io.stowage.worker.scheduler.ScheduledTask.State.RUNNING;
import static io.stowage.worker.scheduler.ScheduledTask.State.STOPPING;
import static io.stowage.worker.scheduler.ScheduledTask.State.SUSPENDED;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The scheduler's decisions, without threads: which tasks run, which should yield and which are
 * evicted. {@link FairShareOrder} says whose turn it is, and {@link TaskPlaces} who may start. For
 * one thread at a time.
 */
final class CoreAllocator {
  /** A task that hangs on a failed disk never stops, and keeps its thread and its memory. */
  private static final int MOST_STOPPING = 256;

  /**
   * A task that was evicted from a place for long jobs may be endless, and each of its turns then
   * ends in another eviction. So it claims none for this long, and only takes one that is spare.
   */
  private static final long NO_CLAIM_NANOS = 300_000_000_000L;

  /** Carries the decisions out. */
  interface Actions {
    void start(ScheduledTask task);

    /** Lets a task leave the checkpoint at which it is suspended. */
    void wake(ScheduledTask task);

    /** Ends cancelled tasks that have not started. There may be thousands. */
    void drop(List<ScheduledTask> tasks);
  }

  private final int cores;
  private final Actions actions;
  private final FairShareOrder order;
  private final TaskPlaces places;
  private final Set<JobShare> jobsWithQueue = new LinkedHashSet<>();

  /** Since when a task has wanted a place of each kind, without any being given out. */
  private final Map<TaskPlaces.Kind, Long> fullSince = new EnumMap<>(TaskPlaces.Kind.class);

  /** Whether a long job's place was freed by an eviction, and so is for those who caused that. */
  private boolean madeLongRoom;

  private int stopping;
  private long now;

  CoreAllocator(
      int cores, BooleanSupplier memoryIsShort, Actions actions, InstantSource clock, long now) {
    this.cores = cores;
    this.actions = actions;
    this.order = new FairShareOrder(cores, clock);
    this.places = new TaskPlaces(cores, memoryIsShort);
    this.now = now;
  }

  /** Charges the tasks that have run since the last call. It must come before every event. */
  void advanceTo(long time) {
    boolean isCrowded = places.areCrowded();
    for (ScheduledTask task : places.holders()) {
      if (task.state != SUSPENDED) {
        order.charge(task, time - now);
      }
      // Most first stages that go on are long, and in a crowd they are likely to be evicted.
      task.job.isInShortStage &= task.job.hasEndedStage || !isCrowded;
    }
    order.timePassed(time - now);
    now = time;
  }

  void submitted(ScheduledTask task) {
    task.job.queued.addLast(task);
    jobsWithQueue.add(task.job);
    allocate(false);
  }

  /** A task that was asked to yield has come to a checkpoint. It may be given its core again. */
  void yielded(ScheduledTask task) {
    if (task.state != STOPPING) {
      task.mustYield = false;
      task.state = SUSPENDED;
      allocate(false);
    }
  }

  /** A task begins or ends a wait that it knows of, and need not be found by a tick. */
  void setBlocked(ScheduledTask task, boolean blocked) {
    if (task.state != STOPPING) {
      task.state = blocked ? BLOCKED : RUNNING;
      allocate(false);
    }
  }

  /** A task's work has returned or thrown. An evicted one goes back to the head of its queue. */
  void ended(ScheduledTask task, boolean runAgain) {
    if (task.state == STOPPING) {
      stopping--;
    } else {
      places.release(task);
    }
    task.state = QUEUED;
    task.mustYield = false;
    task.ranNanos = 0;
    if (runAgain) {
      task.job.queued.addFirst(task);
      jobsWithQueue.add(task.job);
    } else if (task.job.started == 0 && task.job.queued.isEmpty()) {
      task.job.stageNanos = 0;
      task.job.isInShortStage = true;
      task.job.hasEndedStage = true;
    }
    allocate(false);
  }

  /** Must be called every {@link FairShareOrder#MARGIN_NANOS} while {@link #needsTicks}. */
  void tick(Predicate<ScheduledTask> isBlocked) {
    for (ScheduledTask task : List.copyOf(places.holders())) {
      if (task.cancellation.isCancelled()) {
        stop(task);
      } else if (task.state != SUSPENDED) {
        task.state = isBlocked.test(task) ? BLOCKED : RUNNING;
      }
    }
    dropCancelled();
    for (TaskPlaces.Kind kind : TaskPlaces.Kind.values()) {
      evictIfStuck(kind);
    }
    allocate(true);
  }

  boolean needsTicks() {
    return !jobsWithQueue.isEmpty() || places.holders().size() > count(RUNNING);
  }

  /** Whether a task is waiting for a core. */
  boolean hasBacklog() {
    return count(RUNNING) >= cores && (!jobsWithQueue.isEmpty() || count(SUSPENDED) > 0);
  }

  int runningTasks() {
    return count(RUNNING);
  }

  /** The tasks that compute, or wait for their disks. */
  int activeTasks() {
    return count(RUNNING) + count(BLOCKED);
  }

  /** Whether so many tasks have failed to stop that no other may start. */
  boolean isClogged() {
    return stopping >= MOST_STOPPING;
  }

  private void allocate(boolean isTick) {
    while (places.hasRoom(TaskPlaces.Kind.LONG)) {
      Optional<ScheduledTask> promoted = best(withPlaceFree(overstaying()));
      if (promoted.isEmpty()) {
        break;
      }
      places.release(promoted.get());
      place(promoted.get(), TaskPlaces.Kind.LONG);
    }
    for (Optional<ScheduledTask> next = next(); ; next = next()) {
      if (next.isEmpty() || count(RUNNING) >= cores) {
        askToYield(next, isTick);
        return;
      }
      // A claimant starts at once, since the tasks that have started would always go before it.
      run(claimantOfLastPlace().filter(task -> task.state == QUEUED).orElse(next.get()));
    }
  }

  /** The task that should get the next free core. */
  private Optional<ScheduledTask> next() {
    return best(
        Stream.concat(
            places.holders().stream().filter(task -> task.state == SUSPENDED),
            withPlaceFree(queueHeads())));
  }

  private Stream<ScheduledTask> withPlaceFree(Stream<ScheduledTask> tasks) {
    Optional<ScheduledTask> claimant = claimantOfLastPlace();
    return tasks.filter(task -> freePlaceFor(task, claimant).isPresent());
  }

  private Optional<TaskPlaces.Kind> freePlaceFor(
      ScheduledTask task, Optional<ScheduledTask> claimant) {
    TaskPlaces.Kind kind = TaskPlaces.Kind.neededBy(task);
    if (places.hasRoom(kind)
        && (kind == TaskPlaces.Kind.SHORT || claimant.orElse(task).equals(task))) {
      return Optional.of(kind);
    }
    return Optional.of(TaskPlaces.Kind.SHORT)
        .filter(_ -> task.mayBorrowShortPlace())
        .filter(places::hasRoom);
  }

  /**
   * The last free place for long jobs is kept for whoever has gone without one most. Otherwise a
   * steady stream of new jobs would pass the places on among themselves, and a job that had lost
   * its place, or was between two tasks, would never get one. It is not kept from a pool that has
   * had less for its share.
   */
  private Optional<ScheduledTask> claimantOfLastPlace() {
    TaskPlaces.Kind kind = TaskPlaces.Kind.LONG;
    if (madeLongRoom || !places.hasRoom(kind) || places.hasRoomBeside(1, kind)) {
      return Optional.empty();
    }
    Stream<ScheduledTask> placeless =
        queueHeads()
            .filter(it -> TaskPlaces.Kind.neededBy(it) == kind && !places.hasLongPlaceLike(it.job))
            .filter(it -> it.lostLongPlaceAt.stream().allMatch(at -> now - at >= NO_CLAIM_NANOS));
    return Stream.concat(overstaying(), placeless)
        .min(order.neediestFirst)
        .filter(
            claimant ->
                queueHeads()
                    .noneMatch(
                        it ->
                            TaskPlaces.Kind.neededBy(it) == kind
                                && order.isOfNeedierPool(it, claimant)));
  }

  /** No job starts more tasks than there are cores, since they would only share its memory. */
  private Stream<ScheduledTask> queueHeads() {
    return jobsWithQueue.stream()
        .filter(job -> job.started < cores && !isClogged())
        .map(job -> job.queued.getFirst());
  }

  private Stream<ScheduledTask> overstaying() {
    return places.holders().stream().filter(ScheduledTask::overstays);
  }

  private Optional<ScheduledTask> best(Stream<ScheduledTask> tasks) {
    return tasks.min(order.bestFirst);
  }

  private void run(ScheduledTask task) {
    if (task.state == QUEUED) { // Memory may have become short since the task was chosen.
      TaskPlaces.Kind kind =
          freePlaceFor(task, claimantOfLastPlace()).orElse(TaskPlaces.Kind.neededBy(task));
      task.state = RUNNING;
      task.job.queued.removeFirst();
      if (task.job.queued.isEmpty()) {
        jobsWithQueue.remove(task.job);
      }
      place(task, kind);
      actions.start(task);
    } else {
      task.state = RUNNING;
      actions.wake(task);
    }
  }

  private void place(ScheduledTask task, TaskPlaces.Kind kind) {
    places.take(task, kind);
    fullSince.remove(task.place);
    madeLongRoom &= task.place != TaskPlaces.Kind.LONG;
  }

  /**
   * One task is asked at a time, and its yielding leads to the next request. A tick asks another
   * all the same, since the first may be far from a checkpoint.
   */
  private void askToYield(Optional<ScheduledTask> waiting, boolean isTick) {
    int running = count(RUNNING);
    if (waiting.isEmpty() && running <= cores) {
      return;
    }
    List<ScheduledTask> notAsked =
        places.holders().stream().filter(task -> task.state == RUNNING && !task.mustYield).toList();
    if (isTick || notAsked.size() == running) {
      notAsked.stream()
          .max(order.bestFirst)
          .filter(
              worst ->
                  notAsked.size() > cores
                      || waiting.filter(next -> order.shouldReplace(worst, next)).isPresent())
          .ifPresent(worst -> worst.mustYield = true);
    }
  }

  private void evictIfStuck(TaskPlaces.Kind kind) {
    Stream<ScheduledTask> queued =
        queueHeads().filter(it -> TaskPlaces.Kind.neededBy(it) == kind || it.mayBorrowShortPlace());
    Optional<ScheduledTask> waiting =
        kind == TaskPlaces.Kind.LONG ? best(overstaying()).or(() -> best(queued)) : best(queued);
    if (waiting.isEmpty() || places.hasRoom(kind)) {
      fullSince.remove(kind);
      return;
    }
    places
        .victimFor(waiting.get(), kind, now - fullSince.computeIfAbsent(kind, _ -> now))
        .ifPresent(
            victim -> {
              fullSince.remove(kind);
              if (kind == TaskPlaces.Kind.LONG) {
                madeLongRoom = true;
                victim.lostLongPlaceAt = OptionalLong.of(now);
              }
              stop(victim);
            });
  }

  private void stop(ScheduledTask task) {
    boolean wasSuspended = task.state == SUSPENDED;
    places.release(task);
    stopping++;
    task.state = STOPPING;
    task.mustYield = true;
    if (wasSuspended) {
      actions.wake(task);
    }
  }

  private void dropCancelled() {
    List<ScheduledTask> dropped = new ArrayList<>();
    for (JobShare job : jobsWithQueue) {
      job.queued.removeIf(task -> task.cancellation.isCancelled() && dropped.add(task));
    }
    jobsWithQueue.removeIf(job -> job.queued.isEmpty());
    if (!dropped.isEmpty()) {
      actions.drop(dropped);
    }
  }

  private int count(ScheduledTask.State state) {
    int count = 0;
    for (ScheduledTask task : places.holders()) {
      count += task.state == state ? 1 : 0;
    }
    return count;
  }
}
