package io.stowage.optimizer.memo;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Enumerates join orders. For each set of relations it lists the ways to split the set in two,
 * ranked by a rough cost that knows which relations can be joined without moving. The search costs
 * the first few precisely, or all of them if its budget allows.
 *
 * <p>Up to {@value #MOST_FOR_ALL_SUBSETS} relations, every split into two connected halves is
 * listed. Beyond that, a greedy algorithm puts the relations in a sequence, and only splits of
 * contiguous subsequences are listed.
 */
final class JoinOrderEnumerator {
  private static final int MOST_FOR_ALL_SUBSETS = 10;

  private final JoinGraph graph;
  private final CostModel costs;
  private final StoredJoinReads storedJoins;
  private final Map<Long, JoinableSet> sets = new HashMap<>();

  /** {@code left} joined with the rest of its set, and the rough cost of that with all below it. */
  record Split(long left, double cost) {}

  /**
   * A set that can be joined.
   *
   * @param storedKeys the key classes by which its largest relation is stored
   */
  private record JoinableSet(
      OutputEstimate estimate,
      double largest,
      List<Long> storedKeys,
      boolean replicated,
      List<Split> splits) {
    double cost() {
      return splits.isEmpty() ? 0 : splits.getFirst().cost();
    }
  }

  JoinOrderEnumerator(JoinGraph graph, CostModel costs, StoredJoinReads storedJoins) {
    this.graph = graph;
    this.storedJoins = storedJoins;
    this.costs = costs;
    for (long single = 1; single > 0 && single <= graph.all(); single <<= 1) {
      MemoGroup relation = graph.relation(single);
      sets.put(
          single,
          new JoinableSet(
              relation.estimate(),
              relation.estimate().bytes(),
              graph.storedKeys(single, relation),
              relation.offers().replicated(),
              List.of()));
    }
    Map<Long, Long> greedy = greedyTree();
    if (graph.size() <= MOST_FOR_ALL_SUBSETS) {
      listAllSubsets(greedy);
    } else {
      listStretches(greedy);
    }
  }

  /** The most promising first. */
  List<Split> splits(long set) {
    return joined(set).splits();
  }

  OutputEstimate estimate(long set) {
    return joined(set).estimate();
  }

  /**
   * Builds a join tree greedily, by repeatedly joining the cheapest connected pair. It uses a cross
   * product only when no pair is connected.
   *
   * @return the left half of each set in the tree
   */
  private Map<Long, Long> greedyTree() {
    Map<Long, JoinableSet> trees = new TreeMap<>(sets);
    Map<Long, JoinableSet> tried = new HashMap<>();
    Map<Long, Long> halves = new HashMap<>();
    while (trees.size() > 1) {
      List<long[]> pairs = pairsOf(List.copyOf(trees.keySet()));
      long[] best = pairs.getFirst();
      double leastCost = Double.POSITIVE_INFINITY;
      for (long[] pair : pairs) {
        JoinableSet left = Objects.requireNonNull(trees.get(pair[0]));
        JoinableSet right = Objects.requireNonNull(trees.get(pair[1]));
        JoinableSet both = tried.computeIfAbsent(pair[0] | pair[1], set -> merge(set, left, right));
        double cost = stepCost(left, right, both, graph.links(pair[0], pair[1]));
        if (cost < leastCost) {
          best = pair;
          leastCost = cost;
        }
      }
      halves.put(best[0] | best[1], best[0]);
      trees.remove(best[0]);
      trees.remove(best[1]);
      trees.put(best[0] | best[1], Objects.requireNonNull(tried.get(best[0] | best[1])));
    }
    return halves;
  }

  private List<long[]> pairsOf(List<Long> trees) {
    List<long[]> linked = new ArrayList<>();
    List<long[]> unlinked = new ArrayList<>();
    for (int i = 0; i < trees.size(); i++) {
      for (long other : trees.subList(i + 1, trees.size())) {
        (graph.connects(trees.get(i), other) ? linked : unlinked)
            .add(new long[] {trees.get(i), other});
      }
    }
    return linked.isEmpty() ? unlinked : linked;
  }

  private void listAllSubsets(Map<Long, Long> greedy) {
    for (long set = 1; set <= graph.all(); set++) {
      long first = Long.lowestOneBit(set);
      long rest = set ^ first;
      for (long right = rest; right != 0; right = (right - 1) & rest) {
        list(set ^ right, right, greedy);
      }
      rank(set);
    }
  }

  private void listStretches(Map<Long, Long> greedy) {
    List<Long> starts = new ArrayList<>(List.of(0L));
    lineUp(graph.all(), greedy, starts);
    for (int length = 2; length < starts.size(); length++) {
      for (int from = 0; from + length < starts.size(); from++) {
        long set = starts.get(from + length) ^ starts.get(from);
        for (int cut = from + 1; cut < from + length; cut++) {
          long left = starts.get(cut) ^ starts.get(from);
          list(left, set ^ left, greedy);
        }
        rank(set);
      }
    }
  }

  /** Appends, for each relation of the tree from left to right, the set of all up to it. */
  private static void lineUp(long set, Map<Long, Long> halves, List<Long> starts) {
    Long left = halves.get(set);
    if (left == null) {
      starts.add(starts.getLast() | set);
    } else {
      lineUp(left, halves, starts);
      lineUp(set ^ left, halves, starts);
    }
  }

  private void list(long leftSet, long rightSet, Map<Long, Long> greedy) {
    JoinableSet left = sets.get(leftSet);
    JoinableSet right = sets.get(rightSet);
    if (left == null || right == null) {
      return;
    }
    RowSizeAndCancellationGuard.checkCancelled();
    long links = graph.links(leftSet, rightSet);
    long greedyHalf = greedy.getOrDefault(leftSet | rightSet, 0L);
    if (graph.connects(leftSet, rightSet) || greedyHalf == leftSet || greedyHalf == rightSet) {
      JoinableSet both = sets.computeIfAbsent(leftSet | rightSet, set -> merge(set, left, right));
      List<MemoGroup> stored = storedJoinsOf(leftSet, rightSet);
      stored.forEach(read -> both.storedKeys().addAll(graph.storedKeys(leftSet | rightSet, read)));
      double step = stored.isEmpty() ? stepCost(left, right, both, links) : 0;
      both.splits().add(new Split(leftSet, left.cost() + right.cost() + step));
    }
  }

  /** Two relations whose join is stored cost nothing to join, and can be had by other keys. */
  private List<MemoGroup> storedJoinsOf(long left, long right) {
    return Long.bitCount(left | right) == 2
        ? storedJoins.find(
            () -> graph.join(left, right), graph.relation(left), graph.relation(right))
        : List.of();
  }

  private void rank(long set) {
    if (Long.bitCount(set) > 1 && sets.containsKey(set)) {
      joined(set).splits().sort(Comparator.comparingDouble(Split::cost));
    }
  }

  private JoinableSet merge(long set, JoinableSet left, JoinableSet right) {
    JoinableSet larger = left.largest() >= right.largest() ? left : right;
    return new JoinableSet(
        graph.estimate(set),
        larger.largest(),
        new ArrayList<>(larger.storedKeys()),
        left.replicated() && right.replicated(),
        new ArrayList<>());
  }

  private double stepCost(JoinableSet left, JoinableSet right, JoinableSet both, long links) {
    OutputEstimate smaller =
        left.estimate().bytes() <= right.estimate().bytes() ? left.estimate() : right.estimate();
    OutputEstimate larger =
        left.estimate().bytes() <= right.estimate().bytes() ? right.estimate() : left.estimate();
    double broadcast = smaller.bytes() * costs.cluster().workers();
    double moved =
        left.replicated() || right.replicated()
            ? 0
            : Math.min(broadcast, toMove(left, links) + toMove(right, links));
    return OperatorCosts.network(moved)
        + OperatorCosts.buildTable(smaller)
        + OperatorCosts.probeTable(larger)
        + OperatorCosts.copy(both.estimate());
  }

  private static double toMove(JoinableSet side, long links) {
    for (long needed : side.storedKeys()) {
      if ((needed & ~links) == 0) {
        return 0;
      }
    }
    return side.estimate().bytes();
  }

  private JoinableSet joined(long set) {
    return Objects.requireNonNull(sets.get(set), "the set cannot be joined");
  }
}
