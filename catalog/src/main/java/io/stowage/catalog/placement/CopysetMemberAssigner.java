package io.stowage.catalog.placement;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.table.WorkerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Assigns workers to copysets. Its goals, most important first, are distinct machines in each
 * copyset, at least two racks, equal loads, and as few changes as possible.
 */
final class CopysetMemberAssigner {
  /** A worker, with the number of copysets that it belongs to and the number that it leads. */
  private static final class WorkerLoadCount {
    final WorkerSpec spec;
    final int position;
    int memberships;
    int leads;

    WorkerLoadCount(WorkerSpec spec, int position) {
      this.spec = spec;
      this.position = position;
    }
  }

  private final List<WorkerLoadCount> members = new ArrayList<>();
  private final List<List<WorkerLoadCount>> sets = new ArrayList<>();
  private final int width;
  private final boolean oneRack;
  private int fewestMemberships;

  private CopysetMemberAssigner(List<Copyset> homes, List<WorkerSpec> workers) {
    Map<WorkerId, WorkerLoadCount> byId = new HashMap<>();
    for (WorkerSpec worker : interleave(workers)) {
      members.add(new WorkerLoadCount(worker, members.size()));
      byId.put(worker.id(), members.getLast());
    }
    width =
        (int)
            Math.min(Copyset.COPIES, workers.stream().map(WorkerSpec::machine).distinct().count());
    oneRack = workers.stream().map(WorkerSpec::rack).distinct().count() == 1;
    for (Copyset home : homes) {
      List<WorkerLoadCount> set = new ArrayList<>();
      for (WorkerId id : home.members()) {
        WorkerLoadCount member = byId.get(id);
        if (member != null && fits(member, set)) {
          set.add(member);
          member.memberships++;
        }
      }
      sets.add(set);
    }
  }

  /** One copyset for each worker, led by it. */
  static List<Copyset> ring(List<WorkerSpec> workers) {
    return adjust(
        interleave(workers).stream().map(worker -> new Copyset(List.of(worker.id()))).toList(),
        workers);
  }

  static List<Copyset> adjust(List<Copyset> homes, List<WorkerSpec> workers) {
    CopysetMemberAssigner balancer = new CopysetMemberAssigner(homes, workers);
    balancer.fill();
    balancer.balanceMemberships();
    balancer.balanceLeads();
    return balancer.sets.stream()
        .map(set -> new Copyset(set.stream().map(member -> member.spec.id()).toList()))
        .toList();
  }

  /**
   * Fills every copyset's second place before any third place, so that each worker is second in
   * equally many copysets. On a full network only second replicas are sent, and they should load
   * all links equally.
   */
  private void fill() {
    for (int size = 1; size <= width; size++) {
      for (List<WorkerLoadCount> set : sets) {
        if (set.size() < size) {
          set.add(bestFor(set));
          set.getLast().memberships++;
        }
      }
    }
  }

  /**
   * Moves memberships away from the busiest workers first, so that no worker gives one up only to
   * be given another.
   */
  private void balanceMemberships() {
    var loads = loads();
    fewestMemberships = loads.getMin();
    for (int level = loads.getMax(); level >= loads.getMin(); level--) {
      for (List<WorkerLoadCount> set : sets) {
        relieve(set, level);
      }
    }
  }

  private void relieve(List<WorkerLoadCount> set, int level) {
    for (WorkerLoadCount leaving : List.copyOf(set)) {
      if (leaving.memberships < level) {
        continue;
      }
      List<WorkerLoadCount> rest = new ArrayList<>(set);
      rest.remove(leaving);
      // This spares a search of all workers for nearly every member of a balanced placement.
      if (fewestMemberships + 1 >= leaving.memberships && (oneRack || spansRacks(leaving, rest))) {
        continue;
      }
      WorkerLoadCount best = bestFor(rest);
      int racksGained = Boolean.compare(spansRacks(best, rest), spansRacks(leaving, rest));
      if (racksGained > 0 || (racksGained == 0 && best.memberships + 1 < leaving.memberships)) {
        set.set(set.indexOf(leaving), best);
        leaving.memberships--;
        best.memberships++;
        fewestMemberships = loads().getMin();
      }
    }
  }

  private IntSummaryStatistics loads() {
    return members.stream().mapToInt(member -> member.memberships).summaryStatistics();
  }

  private WorkerLoadCount bestFor(List<WorkerLoadCount> set) {
    int start = set.isEmpty() ? 0 : set.getFirst().position;
    return members.stream()
        .filter(member -> fits(member, set))
        .min(
            Comparator.<WorkerLoadCount, Boolean>comparing(member -> !spansRacks(member, set))
                .thenComparingInt(member -> member.memberships)
                .thenComparingInt(member -> Math.floorMod(member.position - start, members.size())))
        .orElseThrow();
  }

  /**
   * Balances how many copysets each worker leads. It changes only the order within copysets, and so
   * moves no data.
   */
  private void balanceLeads() {
    Map<WorkerLoadCount, List<List<WorkerLoadCount>>> setsOf = new HashMap<>();
    for (List<WorkerLoadCount> set : sets) {
      set.getFirst().leads++;
      set.forEach(member -> setsOf.computeIfAbsent(member, _ -> new ArrayList<>()).add(set));
    }
    for (boolean moved = true; moved; ) {
      moved = false;
      int most = members.stream().mapToInt(member -> member.leads).max().orElse(0);
      for (WorkerLoadCount member : members) {
        moved |= member.leads + 1 < most && takeLead(member, setsOf);
      }
    }
  }

  /**
   * Looks for a chain of copysets along which a lead can be handed to {@code taker} from a busier
   * worker.
   */
  private static boolean takeLead(
      WorkerLoadCount taker, Map<WorkerLoadCount, List<List<WorkerLoadCount>>> setsOf) {
    record Handover(List<WorkerLoadCount> set, WorkerLoadCount to) {}
    Map<WorkerLoadCount, Handover> handovers = new HashMap<>();
    Deque<WorkerLoadCount> frontier = new ArrayDeque<>(List.of(taker));
    while (!frontier.isEmpty()) {
      WorkerLoadCount receiver = frontier.remove();
      for (List<WorkerLoadCount> set : setsOf.getOrDefault(receiver, List.of())) {
        WorkerLoadCount giver = set.getFirst();
        if (giver.equals(taker)
            || handovers.putIfAbsent(giver, new Handover(set, receiver)) != null) {
          continue;
        }
        if (giver.leads > taker.leads + 1) {
          for (Handover step = handovers.get(giver);
              step != null;
              step = handovers.get(step.to())) {
            Collections.swap(step.set(), 0, step.set().indexOf(step.to()));
          }
          giver.leads--;
          taker.leads++;
          return true;
        }
        frontier.add(giver);
      }
    }
    return false;
  }

  private static boolean fits(WorkerLoadCount member, List<WorkerLoadCount> set) {
    for (WorkerLoadCount other : set) {
      if (other.spec.machine().equals(member.spec.machine())) {
        return false;
      }
    }
    return true;
  }

  private static boolean spansRacks(WorkerLoadCount member, List<WorkerLoadCount> set) {
    for (WorkerLoadCount other : set) {
      if (!other.spec.rack().equals(member.spec.rack())) {
        return true;
      }
    }
    return false;
  }

  /** Orders workers so that neighbours are on different machines and racks. */
  private static List<WorkerSpec> interleave(List<WorkerSpec> workers) {
    List<WorkerSpec> byName =
        workers.stream().sorted(Comparator.comparing(WorkerSpec::id)).toList();
    return alternate(alternate(byName, WorkerSpec::machine), WorkerSpec::rack);
  }

  private static List<WorkerSpec> alternate(
      List<WorkerSpec> workers, Function<WorkerSpec, String> group) {
    Map<String, Integer> seen = new HashMap<>();
    Map<WorkerSpec, Integer> rank = new HashMap<>();
    workers.forEach(worker -> rank.put(worker, seen.merge(group.apply(worker), 1, Integer::sum)));
    return workers.stream()
        .sorted(
            Comparator.<WorkerSpec>comparingInt(worker -> rank.getOrDefault(worker, 0))
                .thenComparing(group))
        .toList();
  }
}
