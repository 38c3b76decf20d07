package io.stowage.catalog.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.table.WorkerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Assigns workers to copysets. Its goals, most important first, are distinct machines in each
 * copyset, at least two racks, equal loads, and as few changes as possible. Among equally loaded
 * workers it takes the next one of a ring, or else asks a {@link RepairLoadMatrix}.
 *
 * <p>Logs of cluster versions up to 5 are replayed with the ring, so its choices must never change.
 */
final class CopysetMemberAssigner {
  /** A large cluster has a perfect candidate among so many, and a small one has no more. */
  private static final int MOST_CANDIDATES = 256;

  /** A worker, with the number of copysets that it belongs to and the number that it leads. */
  private static final class WorkerLoadCount {
    final WorkerId id;
    final int position;
    final int machine;
    final int rack;
    int memberships;
    int leads;

    WorkerLoadCount(WorkerId id, int position, int machine, int rack) {
      this.id = id;
      this.position = position;
      this.machine = machine;
      this.rack = rack;
    }
  }

  private final List<WorkerLoadCount> members = new ArrayList<>();
  private final List<List<WorkerLoadCount>> sets = new ArrayList<>();

  /** The positions of the workers that have each number of memberships. */
  private final NavigableMap<Integer, BitSet> byMemberships = new TreeMap<>();

  private final int width;
  private final boolean oneRack;
  private final boolean scatters;
  private final RepairLoadMatrix repairLoads;

  private CopysetMemberAssigner(List<Copyset> homes, List<WorkerSpec> workers, boolean scatters) {
    this.scatters = scatters;
    Map<WorkerId, WorkerLoadCount> byId = new HashMap<>();
    Map<String, Integer> machines = new HashMap<>();
    Map<String, Integer> racks = new HashMap<>();
    for (WorkerSpec worker : interleave(workers)) {
      members.add(
          new WorkerLoadCount(
              worker.id(),
              members.size(),
              numberIn(machines, worker.machine()),
              numberIn(racks, worker.rack())));
      byId.put(worker.id(), members.getLast());
    }
    width = Math.min(Copyset.COPIES, machines.size());
    oneRack = racks.size() == 1;
    repairLoads = new RepairLoadMatrix(machines.size());
    for (Copyset home : homes) {
      List<WorkerLoadCount> set = new ArrayList<>();
      for (WorkerId id : home.members()) {
        WorkerLoadCount member = byId.get(id);
        if (member != null && fits(member, set)) {
          set.add(member);
          member.memberships++;
        } else {
          repairLoads.spreadReceivers();
        }
      }
      sets.add(set);
      countRepairLoad(set, 1);
    }
    members.forEach(member -> levelOf(member).set(member.position));
  }

  private static int numberIn(Map<String, Integer> numbers, String name) {
    int next = numbers.size();
    return numbers.computeIfAbsent(name, _ -> next);
  }

  /** One copyset for each worker, led by it. */
  static List<Copyset> ring(List<WorkerSpec> workers) {
    return adjust(
        interleave(workers).stream().map(worker -> new Copyset(List.of(worker.id()))).toList(),
        workers);
  }

  /** Fills free places from the ring, and evens the loads. */
  static List<Copyset> adjust(List<Copyset> homes, List<WorkerSpec> workers) {
    return new CopysetMemberAssigner(homes, workers, false).assign();
  }

  /** Fills free places so that a repair uses as many machines as it can, and evens the loads. */
  static List<Copyset> scatter(List<Copyset> homes, List<WorkerSpec> workers) {
    return new CopysetMemberAssigner(homes, workers, true).assign();
  }

  /**
   * Likewise, but the first of every {@code step} copysets stays as it is, and the others keep
   * their first two members.
   *
   * @param receivers the workers that have just been given a place in those that stay
   */
  static List<Copyset> scatterAround(
      List<Copyset> homes, int step, List<WorkerId> receivers, List<WorkerSpec> workers) {
    var assigner = new CopysetMemberAssigner(homes, workers, true);
    Multiset<WorkerId> gains = HashMultiset.create(receivers);
    assigner.members.forEach(
        member -> assigner.repairLoads.receive(member.machine, gains.count(member.id)));
    List<List<WorkerLoadCount>> movable =
        IntStream.range(0, homes.size())
            .filter(home -> home % step != 0)
            .mapToObj(assigner.sets::get)
            .toList();
    assigner.fill();
    assigner.balanceMemberships(movable, Copyset.SAFE_COPIES);
    assigner.balanceLeads(movable, Copyset.SAFE_COPIES);
    return assigner.copysets();
  }

  private List<Copyset> assign() {
    fill();
    balanceMemberships(sets, 0);
    if (scatters) {
      // A third member that took the lead would make a new pair, so that comes last.
      balanceLeads(sets, Copyset.SAFE_COPIES);
    }
    balanceLeads(sets, Copyset.COPIES);
    return copysets();
  }

  private List<Copyset> copysets() {
    return sets.stream()
        .map(set -> new Copyset(set.stream().map(member -> member.id).toList()))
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
          addMemberships(set.getLast(), 1);
          countRepairLoad(set, 1);
        }
      }
    }
  }

  /**
   * Moves memberships away from the busiest workers first, so that no worker gives one up only to
   * be given another.
   */
  private void balanceMemberships(List<List<WorkerLoadCount>> movable, int firstPlace) {
    int fewest = byMemberships.firstKey();
    for (int level = byMemberships.lastKey(); level >= fewest; level--) {
      for (List<WorkerLoadCount> set : movable) {
        relieve(set, firstPlace, level);
      }
    }
    if (scatters && !oneRack) {
      // A large rack's workers may have fallen below every level, and still share a copyset.
      movable.forEach(set -> relieve(set, firstPlace, 0));
    }
  }

  private void relieve(List<WorkerLoadCount> set, int firstPlace, int level) {
    for (int place = firstPlace; place < set.size(); place++) {
      WorkerLoadCount leaving = set.get(place);
      if (leaving.memberships < level) {
        continue;
      }
      List<WorkerLoadCount> rest = new ArrayList<>(set);
      rest.remove(leaving);
      // This spares a search of all workers for nearly every member of a balanced placement.
      if (byMemberships.firstKey() + 1 >= leaving.memberships
          && (oneRack || spansRacks(leaving, rest))) {
        continue;
      }
      WorkerLoadCount best = bestFor(rest);
      int racksGained = Boolean.compare(spansRacks(best, rest), spansRacks(leaving, rest));
      if (racksGained > 0 || (racksGained == 0 && best.memberships + 1 < leaving.memberships)) {
        countRepairLoad(set, -1);
        set.set(place, best);
        countRepairLoad(set, 1);
        addMemberships(leaving, -1);
        addMemberships(best, 1);
      }
    }
  }

  private BitSet levelOf(WorkerLoadCount member) {
    return byMemberships.computeIfAbsent(member.memberships, _ -> new BitSet());
  }

  private void addMemberships(WorkerLoadCount member, int count) {
    levelOf(member).clear(member.position);
    byMemberships.values().removeIf(BitSet::isEmpty);
    member.memberships += count;
    levelOf(member).set(member.position);
    repairLoads.receive(member.machine, count);
  }

  private void countRepairLoad(List<WorkerLoadCount> set, int times) {
    if (scatters && set.size() == Copyset.COPIES) {
      repairLoads.add(set.get(0).machine, set.get(1).machine, set.get(2).machine, times);
    }
  }

  private WorkerLoadCount bestFor(List<WorkerLoadCount> set) {
    return (oneRack || set.isEmpty()
            ? Optional.<WorkerLoadCount>empty()
            : leastLoadedFor(set, true))
        .or(() -> leastLoadedFor(set, false))
        .orElseThrow();
  }

  /** Searches round the ring from the set's leader, among the workers of one load after another. */
  private Optional<WorkerLoadCount> leastLoadedFor(
      List<WorkerLoadCount> set, boolean mustSpanRacks) {
    int start = set.isEmpty() ? 0 : set.getFirst().position;
    for (BitSet level : byMemberships.values()) {
      WorkerLoadCount best = null;
      int least = Integer.MAX_VALUE;
      int tries = MOST_CANDIDATES;
      int position = start - 1;
      for (int left = level.cardinality(); left > 0 && least > 0 && tries > 0; left--) {
        position = level.nextSetBit(position + 1);
        position = position < 0 ? level.nextSetBit(0) : position;
        WorkerLoadCount member = members.get(position);
        if (fits(member, set) && (!mustSpanRacks || spansRacks(member, set))) {
          tries--;
          int cost = scatters ? repairCost(member, set) : 0;
          best = cost < least ? member : best;
          least = Math.min(least, cost);
        }
      }
      if (best != null) {
        return Optional.of(best);
      }
    }
    return Optional.empty();
  }

  private int repairCost(WorkerLoadCount member, List<WorkerLoadCount> set) {
    int cost = 0;
    for (WorkerLoadCount other : set) {
      cost += repairLoads.costOfJoining(member.machine, other.machine);
    }
    return cost;
  }

  /**
   * Balances how many copysets each worker leads. It changes only the order of their first {@code
   * places}, and so moves no data.
   */
  private void balanceLeads(List<List<WorkerLoadCount>> movable, int places) {
    members.forEach(member -> member.leads = 0);
    sets.forEach(set -> set.getFirst().leads++);
    Map<WorkerLoadCount, List<List<WorkerLoadCount>>> setsOf = new HashMap<>();
    for (List<WorkerLoadCount> set : movable) {
      set.subList(0, Math.min(places, set.size()))
          .forEach(member -> setsOf.computeIfAbsent(member, _ -> new ArrayList<>()).add(set));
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
      if (other.machine == member.machine) {
        return false;
      }
    }
    return true;
  }

  private static boolean spansRacks(WorkerLoadCount member, List<WorkerLoadCount> set) {
    for (WorkerLoadCount other : set) {
      if (other.rack != member.rack) {
        return true;
      }
    }
    return false;
  }

  /** Orders workers so that neighbours are on different machines and racks. */
  static List<WorkerSpec> interleave(List<WorkerSpec> workers) {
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
