package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.WorkerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses, for one attempt, which member of each copyset computes on its files.
 *
 * <p>Normally that is the first member. But if worker A is dead, its work can only go to a member
 * that has its files, and that one would then have twice the work in every job. So the surplus is
 * passed on along a chain of copysets, as in chained declustering:
 *
 * <pre>
 *   copyset      (A, B)  (B, C)  (C, D)  (D, E)
 *   attempt 1      B       B       C       D       B has two shares
 *   attempt 2      B       C       D       D       D has two shares
 * </pre>
 *
 * The chain ends at another worker for each attempt, so jobs that run side by side share the
 * surplus among many workers. No file moves.
 *
 * <p>A slow worker shows itself by its queue of unfinished tasks. Some attempts treat it as dead,
 * and the longer its queue is beside the others', the more of them do.
 */
public final class CopysetLoadBalancer {
  /** A longer chain spreads the work further, but reads more files that are not in a page cache. */
  private static final int MOST_CANDIDATES = 16;

  /** A third member may lack its copy for an hour, so only the first two are given work. */
  private static final int ELIGIBLE_MEMBERS = Copyset.SAFE_COPIES;

  /**
   * Work is moved off a worker once its queue exceeds this many times the median, plus the constant
   * below.
   */
  private static final double TOLERATED_RATIO = 3;

  private static final double TOLERATED_TASKS_PER_CORE = 1;

  /** An attempt avoids at most one worker in this many. */
  private static final int WORKERS_FOR_EACH_RELIEVED = 4;

  private final ToDoubleFunction<WorkerId> queue;
  private final SplittableRandom random;
  private final List<Copyset> copysets;
  private final List<List<WorkerId>> eligible;
  private final List<WorkerId> leaders = new ArrayList<>();
  private final Map<WorkerId, List<Integer>> copysetsLed = new TreeMap<>();

  /** One step of a chain: the work of a copyset moves from its leader to another of its members. */
  private record Handover(int home, WorkerId from, WorkerId to) {}

  /**
   * Gives no work to a worker that is not {@code usable}.
   *
   * @param queue each worker's unfinished tasks for each core
   */
  public CopysetLoadBalancer(
      List<Copyset> copysets,
      Predicate<WorkerId> usable,
      ToDoubleFunction<WorkerId> queue,
      long attempt) {
    this.queue = queue;
    random = new SplittableRandom(attempt);
    this.copysets = copysets;
    Set<WorkerId> relieved =
        chooseRelieved(
            copysets.stream()
                .flatMap(home -> home.members().stream())
                .distinct()
                .sorted()
                .filter(usable)
                .toList());
    Predicate<WorkerId> available = usable.and(worker -> !relieved.contains(worker));
    eligible =
        copysets.stream()
            .map(home -> home.members().stream().filter(available).limit(ELIGIBLE_MEMBERS).toList())
            .toList();
    for (int home = 0; home < copysets.size(); home++) {
      eligible
          .get(home)
          .forEach(member -> copysetsLed.computeIfAbsent(member, _ -> new ArrayList<>()));
      leaders.add(eligible.get(home).stream().findFirst().orElse(copysets.get(home).first()));
      if (!eligible.get(home).isEmpty()) {
        ledBy(leaders.get(home)).add(home);
      }
    }
    int fairShare = copysets.size() / Math.max(1, copysetsLed.size());
    List<WorkerId> surplus =
        copysetsLed.keySet().stream()
            .flatMap(
                worker ->
                    Collections.nCopies(Math.max(0, ledBy(worker).size() - fairShare), worker)
                        .stream())
            .toList();
    surplus.forEach(this::passOn);
  }

  private Set<WorkerId> chooseRelieved(List<WorkerId> workers) {
    double[] queues = workers.stream().mapToDouble(queue).toArray();
    double median = Arrays.stream(queues).sorted().skip(queues.length / 2).findFirst().orElse(0);
    double tolerated = TOLERATED_RATIO * median + TOLERATED_TASKS_PER_CORE;
    return IntStream.range(0, queues.length)
        .filter(
            i -> queues[i] > tolerated && random.nextDouble() > Math.pow(tolerated / queues[i], 2))
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -queues[i]))
        .limit(queues.length / WORKERS_FOR_EACH_RELIEVED)
        .map(workers::get)
        .collect(Collectors.toSet());
  }

  /** The copysets, each starting with the member that should run its tasks. */
  List<Copyset> copysets() {
    return IntStream.range(0, copysets.size())
        .mapToObj(home -> copysets.get(home).ledBy(leaders.get(home)))
        .toList();
  }

  /**
   * Moves one share of a worker's load to one of the least busy workers nearby, which may be the
   * worker itself.
   */
  private void passOn(WorkerId giver) {
    Map<WorkerId, Handover> reachedBy = chainsFrom(giver);
    ToIntFunction<WorkerId> load = worker -> ledBy(worker).size() - (worker.equals(giver) ? 1 : 0);
    List<WorkerId> candidates =
        Stream.concat(Stream.of(giver), reachedBy.keySet().stream()).toList();
    int least = candidates.stream().mapToInt(load).min().orElseThrow();
    List<WorkerId> best =
        candidates.stream().filter(worker -> load.applyAsInt(worker) == least).toList();
    // Always taking the shortest queue would send every new job to the same worker.
    WorkerId one = best.get(random.nextInt(best.size()));
    WorkerId other = best.get(random.nextInt(best.size()));
    WorkerId taker = queue.applyAsDouble(other) < queue.applyAsDouble(one) ? other : one;
    for (Handover step = reachedBy.get(taker); step != null; step = reachedBy.get(step.from())) {
      ledBy(step.from()).remove(Integer.valueOf(step.home()));
      ledBy(step.to()).add(step.home());
      leaders.set(step.home(), step.to());
    }
  }

  /** The nearest workers that a chain can reach, each with the last step of its chain. */
  private Map<WorkerId, Handover> chainsFrom(WorkerId giver) {
    Map<WorkerId, Handover> reachedBy = new LinkedHashMap<>();
    Deque<WorkerId> frontier = new ArrayDeque<>(List.of(giver));
    while (!frontier.isEmpty() && reachedBy.size() < MOST_CANDIDATES) {
      WorkerId from = frontier.remove();
      for (int home : ledBy(from)) {
        for (WorkerId to : eligible.get(home)) {
          if (!to.equals(giver)
              && reachedBy.putIfAbsent(to, new Handover(home, from, to)) == null) {
            frontier.add(to);
          }
        }
      }
    }
    return reachedBy;
  }

  private List<Integer> ledBy(WorkerId worker) {
    return Objects.requireNonNull(copysetsLed.get(worker));
  }
}
