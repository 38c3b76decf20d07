package io.stowage.worker.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Bounds the tasks that have started and not ended, since each holds memory even while it is
 * suspended. Short jobs have places of their own, which long jobs cannot fill.
 *
 * <p>Every job starts as a short one. When it turns out to be long, its tasks move to places for
 * long jobs. If there is none, they overstay: they run only on cores that nobody else wants, so
 * little is lost if they are evicted to make room for a short job, and run again later.
 *
 * <p>Endless tasks never give their places back, and take each one that a job leaves between two
 * stages. So each stage of a long job may start in a place for short jobs, and gets its share there
 * until the stage turns out to be long too.
 */
final class TaskPlaces {
  enum Kind {
    SHORT(1_000_000_000L),
    LONG(20_000_000_000L);

    /** For how long no such place must have been free before a task is evicted. */
    private final long patienceNanos;

    Kind(long patienceNanos) {
      this.patienceNanos = patienceNanos;
    }

    static Kind neededBy(ScheduledTask task) {
      return task.job.level == 0 ? SHORT : LONG;
    }
  }

  /** The patience grows by this fraction of the work that an eviction would waste. */
  private static final int WASTE_PER_PATIENCE = 4;

  private static final Comparator<ScheduledTask> BY_WASTE =
      Comparator.comparingLong(task -> task.ranNanos);

  private final List<ScheduledTask> holders = new ArrayList<>();
  private final Map<Kind, Integer> taken = new EnumMap<>(Kind.class);
  private final int cores;
  private final BooleanSupplier memoryIsShort;

  TaskPlaces(int cores, BooleanSupplier memoryIsShort) {
    this.cores = cores;
    this.memoryIsShort = memoryIsShort;
  }

  List<ScheduledTask> holders() {
    return holders;
  }

  boolean hasRoom(Kind kind) {
    return hasRoomBeside(0, kind);
  }

  /** Whether a place is free besides so many that are kept for others. */
  boolean hasRoomBeside(int kept, Kind kind) {
    int always = kind == Kind.SHORT ? 1 : cores;

    int most = kind == Kind.SHORT ? cores + 2 : 2 * cores + 2;
    int count = taken.getOrDefault(kind, 0) + kept;
    return count < always || (count < most && !memoryIsShort.getAsBoolean());
  }

  /** Whether the places for short jobs are full, also without the brief work that others await. */
  boolean areCrowded() {
    long awaited =
        holders.stream()
            .filter(holder -> holder.place == Kind.SHORT && holder.job.isAwaited)
            .count();
    return !hasRoomBeside((int) -awaited, Kind.SHORT);
  }

  /** Whether this job, or an older one of the same user and level, has a place for long jobs. */
  boolean hasLongPlaceLike(JobShare job) {
    return holders.stream()
        .anyMatch(
            holder ->
                holder.place == Kind.LONG
                    && holder.job.level == job.level
                    && holder.job.attempt <= job.attempt
                    && holder.job.user.equals(job.user));
  }

  void take(ScheduledTask task, Kind kind) {
    task.place = kind;
    taken.merge(task.place, 1, Integer::sum);
    task.job.started++;
    holders.add(task);
  }

  void release(ScheduledTask task) {
    taken.merge(task.place, -1, Integer::sum);
    task.job.started--;
    holders.remove(task);
  }

  /**
   * Chooses the task to evict for one that has found no place for so long. The task that has run
   * longest is never evicted for a long job, so some task always ends.
   */
  Optional<ScheduledTask> victimFor(ScheduledTask waiting, Kind kind, long waitedNanos) {
    return holders.stream()
        .filter(holder -> holder.place == kind)
        .sorted(BY_WASTE.reversed())
        .skip(kind == Kind.LONG ? 1 : 0)
        .filter(
            holder ->
                kind == Kind.neededBy(waiting)
                    ? holder.job.level > waiting.job.level || hasMorePlaces(holder, waiting)
                    : holder.getsOnlyIdleCores())
        .min(BY_WASTE)
        .filter(victim -> waitedNanos >= kind.patienceNanos + victim.ranNanos / WASTE_PER_PATIENCE);
  }

  private boolean hasMorePlaces(ScheduledTask holder, ScheduledTask waiting) {
    return holder.place == Kind.LONG
        && longPlacesOf(holder.job.user) > longPlacesOf(waiting.job.user) + 1;
  }

  private long longPlacesOf(String user) {
    return holders.stream()
        .filter(holder -> holder.place == Kind.LONG && holder.job.user.equals(user))
        .count();
  }
}
