package io.stowage.catalog.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.Comparator;
import java.util.Deque;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import com.google.common.collect.LinkedHashMultimap;
import java.util.List;
import java.util.Map;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.function.ToIntFunction;
import io.stowage.model.table.WorkerId;
import io.stowage.catalog.node.WorkerSpec;
/**
 * Gives new workers their first and second places in whole runs, so that the pairs which hold a file's first two
 * copies stay few. Places that were handed over one by one would each make a pair of their own.
 *
 * <p>A run is some copysets that one worker, the anchor, is first or second in. With the anchor b:
 *
 * <pre>
 *   at first       (a, b, t)  (a, b, u)  (a, b, v)     one pair
 *   a has died     (b, t, x)  (b, u, y)  (b, v, z)     three, so that three links receive
 *   n has joined   (n, b, t)  (n, b, u)  (n, b, v)     one again
 * </pre>
 *
 * <p>Only workers with more than their share give places up, so no more is moved than otherwise.
 */
final class CopysetPairKeeper {
  private final Map<WorkerId, WorkerSpec> specs;
  private final List<Copyset> homes;
  private final Multiset<WorkerId> memberships = HashMultiset.create();
  private final SetMultimap<WorkerId, Integer> anchored = LinkedHashMultimap.create();
  private final int share;
  private final int runLength;

  private CopysetPairKeeper(List<Copyset> before, List<WorkerSpec> workers) {
    specs = Maps.uniqueIndex(workers, WorkerSpec::id);
    homes = new ArrayList<>(before);
    share = Copyset.COPIES * homes.size() / workers.size();
    runLength = homes.size() / workers.size();
    for (int home = 0; home < homes.size(); home++) {
      memberships.addAll(homes.get(home).members());
      for (WorkerId member : Iterables.limit(homes.get(home).members(), Copyset.SAFE_COPIES)) {
        anchored.put(member, home);
      }
    }
  }

  static List<Copyset> withNewcomers(List<Copyset> homes, List<WorkerSpec> workers) {
    var keeper = new CopysetPairKeeper(homes, workers);
    List<WorkerSpec> ring = CopysetMemberAssigner.interleave(workers);
    Map<Boolean, List<WorkerSpec>> byPlaced = ring.stream().collect(Collectors.partitioningBy(worker -> keeper.memberships.contains(worker.id())));
    Deque<WorkerSpec> anchors = new ArrayDeque<>(byPlaced.getOrDefault(true, List.of()));
    for (int run = 0; run < Copyset.SAFE_COPIES; run++) {
      byPlaced.getOrDefault(false, List.of()).forEach(newcomer -> keeper.giveRun(newcomer, anchors));
    }
    return keeper.homes;
  }

  /** Anchors take turns. One that has no run to give is not asked again. */
  private void giveRun(WorkerSpec newcomer, Deque<WorkerSpec> anchors) {
    Map<Integer, Copyset> best = Map.of();
    for (int left = anchors.size(); left > 0 && best.size() < runLength; left--) {
      WorkerSpec anchor = anchors.removeFirst();
      Map<Integer, Copyset> run = runOf(anchor.id(), newcomer.id());
      if (run.size() > 1) {
        anchors.addLast(anchor);
      }
      run.values().removeIf(home -> !fits(newcomer, home));
      best = run.size() > Math.max(1, best.size()) ? run : best;
    }
    best.forEach(
        (home, next) -> {
          for (WorkerId member : homes.set(home, next).members()) {
            memberships.remove(member);
            anchored.remove(member, home);
          }
          memberships.addAll(next.members());
        });
  }

  /** The anchor's copysets in which a member can make room, as they would be with the newcomer. */
  private Map<Integer, Copyset> runOf(WorkerId anchor, WorkerId newcomer) {
    Map<Integer, Copyset> run = new LinkedHashMap<>();
    Multiset<WorkerId> leaving = HashMultiset.create();
    ToIntFunction<WorkerId> load = worker -> memberships.count(worker) - leaving.count(worker);
    for (int home : anchored.get(anchor)) {
      List<WorkerId> others = homes.get(home).without(anchor).stream().sorted(Comparator.comparingInt(load)).toList();
      if (run.size() < runLength && others.size() == 2 && specs.keySet().containsAll(others) && load.applyAsInt(others.getLast()) > share) {
        var next = new Copyset(List.of(newcomer, anchor, others.getFirst()));
        if (!run.containsValue(next)) {
          run.put(home, next);
          leaving.add(others.getLast());
        }
      }
    }
    return run;
  }

  private boolean fits(WorkerSpec newcomer, Copyset home) {
    return home.without(newcomer.id()).stream().map(specs::get).map(WorkerSpec::machine).noneMatch(newcomer.machine()::equals);
  }
}
