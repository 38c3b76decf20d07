package io.stowage.coordinator.lifecycle;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.link.FutureCombinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Calls the holders of files that are about to be published. A holder may have died since it
 * confirmed its replica, which the catalog learns only seconds later.
 */
record HolderCheck(
    AttemptExecution execution, ClusterTopology topology, StatementCancellation cancellation) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration WATCH = Duration.ofMillis(250);

  /** Whether two machines answer for each of these lists of holders. */
  boolean areSafe(List<List<WorkerId>> holderLists) {
    Set<WorkerId> silent = silentAmong(holderLists, _ -> false);
    return holderLists.stream()
        .allMatch(holders -> areEnough(Sets.difference(Set.copyOf(holders), silent)));
  }

  /**
   * The holders that do not answer, of files that can be copied again. One that the cluster knows
   * to be silent is not waited for, as long as its files have other holders and machines to go to.
   */
  Set<WorkerId> silentAmongReplaceable(List<List<WorkerId>> holderLists) {
    Predicate<WorkerId> isSilent = execution.clusterLoad()::isSilent;
    return silentAmong(
        holderLists,
        holder ->
            isSilent.test(holder)
                && holderLists.stream().noneMatch(holders -> holders.stream().allMatch(isSilent))
                && areEnough(Sets.filter(topology.workers().keySet(), id -> !isSilent.test(id))));
  }

  /** Waits only until two machines have answered for each list, or all its holders have failed. */
  private Set<WorkerId> silentAmong(
      List<List<WorkerId>> holderLists, Predicate<WorkerId> isHopeless) {
    Map<WorkerId, CompletableFuture<Boolean>> pings = new TreeMap<>();
    List<CompletableFuture<Void>> settled = new ArrayList<>();
    for (List<WorkerId> holders : holderLists) {
      Set<WorkerId> answered = ConcurrentHashMap.newKeySet();
      CompletableFuture<Void> enough = new CompletableFuture<>();
      List<CompletableFuture<Void>> answers = new ArrayList<>();
      for (WorkerId holder : holders) {
        answers.add(
            pings
                .computeIfAbsent(holder, execution::ping)
                .thenAccept(
                    alive -> {
                      if (alive && answered.add(holder) && areEnough(answered)) {
                        enough.complete(null);
                      }
                    }));
      }
      FutureCombinators.forward(FutureCombinators.allOf(answers), enough);
      settled.add(enough);
    }
    CompletableFuture<Boolean> all = FutureCombinators.allOf(settled).thenApply(_ -> true);
    for (long waits = PATIENCE.dividedBy(WATCH);
        waits > 0 && !cancellation.await(all, false, WATCH);
        waits--) {
      pings.forEach(
          (holder, ping) -> {
            if (!ping.isDone() && isHopeless.test(holder)) {
              ping.complete(false);
            }
          });
    }
    boolean inTime = all.isDone();
    return Set.copyOf(Maps.filterValues(pings, ping -> !ping.getNow(inTime)).keySet());
  }

  private boolean areEnough(Set<WorkerId> holders) {
    return topology.liveMachines(holders).size() >= Copyset.SAFE_COPIES;
  }
}
