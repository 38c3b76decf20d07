package io.stowage.scheduler;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves tasks that have not started from a worker to others that would end them sooner.
 *
 * <p>Say that each worker has five tasks, and that A is lagging. Only B and C hold its files, and
 * would end after eight and seven tasks' time. So B takes one of A's and passes one of its own to
 * D, which holds other files with B, and so on. Five workers then end after six.
 */
final class Balancer<T> {
  /** Expected times are not exact enough to act on less than this, and this share. */
  private static final long LEAST_GAIN = Duration.ofMillis(30).toNanos();

  private static final double LEAST_GAINED_SHARE = 0.02;

  /** So much of a task counts as a clear difference. */
  private static final double CLEAR_PART_OF_TASK = 0.25;

  private static final int SEVERAL_TASKS = 4;

  /** A job that meets one more worker has more connections, and more that can delay it. */
  private static final long PRICE_OF_ANOTHER_WORKER = Duration.ofMillis(250).toNanos();

  /**
   * A lagging worker gives up all its tasks, unless their other holders would then need so many
   * times what a typical worker would have needed for them and one more.
   */
  private static final double TOLERATED_FOR_LAGGING = 1.25;

  /** A recall costs a round trip, and the input that the task has fetched. */
  private static final long LEAST_GAIN_OF_RECALL = Duration.ofMillis(250).toNanos();

  /** When a busy worker will be done is a guess, so it must seem to be done much sooner. */
  private static final double BUSY_HELPERS_SHARE = 0.6;

  /** These two bound the cost of a search, whatever the size of the stage or the cluster. */
  private static final int MOST_WORKERS_SEARCHED = 64;

  private static final int MOST_TASKS_SEARCHED = 8;

  /** The move of a task to a worker, after the moves that have made its owner take another. */
  private record Move<T>(
      TaskNode<T> task,
      Backlog<T> from,
      WorkerAgenda<T> to,
      double timeToEnd,
      @Nullable Move<T> before) {}

  private final Facts<T> facts;
  private final Fleet<T> fleet;

  Balancer(Facts<T> facts, Fleet<T> fleet) {
    this.facts = facts;
    this.fleet = fleet;
  }

  /** Moves tasks that have not been sent, for as long as that gains time. */
  void relieve(WorkerAgenda<T> late, long now) {
    double tolerated =
        late.condition.isLagging()
            ? TOLERATED_FOR_LAGGING * late.typicalTimeOfBacklogs() + 2 * PRICE_OF_ANOTHER_WORKER
            : 0;
    boolean mayPay = true;
    while (true) {
      double limit = late.timeLeftWith(0, now) * (1 - LEAST_GAINED_SHARE) - leastGainOf(late);
      Optional<Move<T>> best = bestChain(late, Math.max(limit, tolerated), mayPay, now);
      if (best.isEmpty()) {
        return;
      }
      if (isFree(best.get()) || facts.tryPayForMessage(best.get().task().subject)) {
        for (Move<T> move = best.get(); move != null; move = move.before()) {
          move.from().remove(move.task());
          fleet.plan(move.task(), move.to());
        }
      } else {
        mayPay = false;
      }
    }
  }

  /**
   * The guess at a task's time may be far too low, so a task less is a gain if there are several.
   */
  private static <T> double leastGainOf(WorkerAgenda<T> late) {
    double gain = LEAST_GAIN;
    for (Backlog<T> backlog : late.backlogs) {
      if (backlog.tasks.size() > SEVERAL_TASKS * late.cores()) {
        gain = Math.min(gain, CLEAR_PART_OF_TASK * backlog.tasks.getLast().time() / late.cores());
      }
    }
    return gain;
  }

  /** Searches breadth first. A chain leads only through workers that are clearly ahead. */
  private Optional<Move<T>> bestChain(
      WorkerAgenda<T> late, double limit, boolean mayPay, long now) {
    if (limit <= 0 || !late.hasUnsentTasks()) {
      return Optional.empty();
    }
    Set<WorkerAgenda<T>> seen = new HashSet<>(List.of(late));
    Deque<Move<T>> frontier = new ArrayDeque<>(movesFrom(late, null, seen, limit, now));
    Move<T> best = null;
    double leastGain = leastGainOf(late);
    while (!frontier.isEmpty()) {
      Move<T> move = frontier.remove();
      boolean isFree = isFree(move);
      if (move.timeToEnd() < (best == null ? limit : best.timeToEnd() - leastGain)
          && (isFree || mayPay)) {
        best = move;
      }
      if (isFree
          && seen.size() < MOST_WORKERS_SEARCHED
          && move.to().timeLeftWith(move.task().time() * CLEAR_PART_OF_TASK, now) < limit) {
        frontier.addAll(movesFrom(move.to(), move, seen, limit, now));
      }
    }
    return Optional.ofNullable(best);
  }

  /** One move to each worker that has not been seen. */
  private List<Move<T>> movesFrom(
      WorkerAgenda<T> owner,
      @Nullable Move<T> before,
      Set<WorkerAgenda<T>> seen,
      double limit,
      long now) {
    List<Move<T>> moves = new ArrayList<>();
    for (Backlog<T> backlog : owner.backlogs) {
      for (TaskNode<T> task : backlog.ends(MOST_TASKS_SEARCHED)) {
        if (facts.isPinned(task.subject)
            || (before != null
                && owner.timeToEnd(before.task(), before.task().time() - task.time(), now)
                    >= limit)) {
          continue;
        }
        for (WorkerAgenda<T> helper : fleet.helpersFor(task, owner, now)) {
          if (seen.add(helper)) {
            double time =
                helper.timeToEnd(task, task.time(), now)
                    + (helper.isInvolved() ? 0 : PRICE_OF_ANOTHER_WORKER);
            moves.add(new Move<>(task, backlog, helper, time, before));
          }
        }
      }
    }
    return moves;
  }

  private boolean isFree(Move<T> move) {
    T task = move.task().subject;
    return !facts.sharesWork(task)
        || move.to()
            .findBacklog(move.task())
            .filter(it -> it.tasks.stream().anyMatch(other -> facts.ridesWith(task, other.subject)))
            .isPresent();
  }

  /** Asks back sent tasks that may not have started, for each worker that would end some sooner. */
  List<Decision<T>> recall(WorkerAgenda<T> late, long now) {
    double limit = late.timeLeftWith(0, now) - LEAST_GAIN_OF_RECALL;
    List<Decision<T>> recalls = new ArrayList<>();
    for (Batch<T> batch : late.batches.reversed()) {
      if (limit > 0
          && batch.size() > keptTasksOf(batch)
          && now >= batch.notRecalledBefore
          && now - batch.startedAt >= LEAST_GAIN_OF_RECALL
          && batch.awaited.isEmpty()
          && !facts.isLimitedByLink(batch.first(), late.worker)) {
        offersOf(batch, limit, now)
            .forEach(
                (helper, tasks) -> {
                  if (!facts.isLimitedByLink(batch.first(), helper.worker)
                      && facts.tryPayForMessage(batch.first())) {
                    helper.helped = batch;
                    helper.isRecalling = true;
                    recalls.add(new Decision.Recall<>(batch, tasks, helper.worker));
                  }
                });
      }
    }
    return recalls;
  }

  private Map<WorkerAgenda<T>, List<T>> offersOf(Batch<T> batch, double limit, long now) {
    WorkerAgenda<T> owner = batch.agenda;
    int unstarted = batch.size() - keptTasksOf(batch);
    boolean mustLeave = owner.condition.isLagging() || batch.crowdedTime() > 0;
    Map<WorkerAgenda<T>, List<T>> offers = new LinkedHashMap<>();
    batch.nodes.reversed().stream()
        .limit(Math.min(unstarted, MOST_TASKS_SEARCHED * owner.cores()))
        .filter(task -> task.runs.size() == 1 && !facts.isPinned(task.subject))
        .forEach(
            task -> {
              for (WorkerAgenda<T> helper : fleet.helpersFor(task, owner, now)) {
                if (isAvailable(helper)
                    && (mustLeave || facts.isCheapToRefetch(task.subject, helper.worker))
                    && helper.timeToEnd(task, task.time(), now)
                        < (helper.isIdle() ? limit : limit * BUSY_HELPERS_SHARE)
                    && (offers.size() < unstarted || offers.containsKey(helper))) {
                  offers.computeIfAbsent(helper, _ -> new ArrayList<>()).add(task.subject);
                }
              }
            });
    return offers;
  }

  /**
   * A worker's first tasks have started, unless other jobs crowd it. Those that fetch their input
   * stay even then, until that has lasted long, since a recall wastes what they have fetched.
   */
  private int keptTasksOf(Batch<T> batch) {
    if (batch.agenda.batches.getFirst() != batch || batch.size() == 0) {
      return 0;
    }
    boolean mayLeave =
        batch.isCrowded() && (batch.crowdedTime() > 0 || facts.inputsOf(batch.first()).isEmpty());
    return mayLeave ? 0 : batch.agenda.cores();
  }

  private boolean isAvailable(WorkerAgenda<T> helper) {
    Batch<T> asked = helper.helped;
    return !(helper.isRecalling && asked != null && asked.isRunning && !asked.isStuck());
  }
}
