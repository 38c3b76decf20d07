package io.stowage.model.plan;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Walks a plan through its shared subplans. It visits each node once, and obeys the job's
 * cancellation and planning deadline. Plain recursion would follow every path, and a chain of 40
 * subplans that each read the one before twice has 2^40 of those.
 *
 * @param <K> what is visited
 * @param <V> what a visit computes
 */
public final class PlanWalk<K, V> {
  private final Map<K, V> results;

  private PlanWalk(Map<K, V> results) {
    this.results = results;
  }

  /** A walk over nodes, which are told apart by identity. */
  public static <K, V> PlanWalk<K, V> byNode() {
    return new PlanWalk<>(new IdentityHashMap<>());
  }

  /** A walk over values, such as the id of a subplan with the columns that are sought in it. */
  public static <K, V> PlanWalk<K, V> byKey() {
    return new PlanWalk<>(new HashMap<>());
  }

  /** The result of the first visit to this key. The computation may visit other keys. */
  public V visit(K key, Supplier<V> computation) {
    V result = results.get(key);
    if (result == null) {
      RowSizeAndCancellationGuard.checkCancelled();
      result = computation.get();
      results.put(key, result);
    }
    return result;
  }

  /** A node and all that {@code next} leads to from it, the nearest first. */
  public static <N> List<N> reachable(N start, Function<N, List<N>> next) {
    Set<N> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<N> nodes = new ArrayList<>(List.of(start));
    for (int i = 0; i < nodes.size(); i++) {
      RowSizeAndCancellationGuard.checkCancelled();
      next.apply(nodes.get(i)).stream().filter(seen::add).forEach(nodes::add);
    }
    return nodes;
  }
}
