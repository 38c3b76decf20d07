package io.stowage.coordinator.repair;

import com.google.common.collect.Iterables;
import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The copies to start now.
 *
 * @param transfers the files of each route
 */
record RepairPlan(Map<CopyRoute, List<DataFile>> transfers) {
  /** How much more each worker may be told to send and to receive. The last file may exceed it. */
  static final class BandwidthBudget {
    private final ToLongFunction<WorkerId> windowOf;
    private final Map<WorkerId, Long> sent = new HashMap<>();
    private final Map<WorkerId, Long> taken = new HashMap<>();

    BandwidthBudget(ToLongFunction<WorkerId> windowOf) {
      this.windowOf = windowOf;
    }

    double fullnessOf(WorkerId sender) {
      return (double) sent.getOrDefault(sender, 0L) / (double) windowOf.applyAsLong(sender);
    }

    boolean allows(CopyRoute route) {
      return fullnessOf(route.from()) < 1 && mayReceive(route.to());
    }

    boolean mayReceive(WorkerId worker) {
      return taken.getOrDefault(worker, 0L) < windowOf.applyAsLong(worker);
    }

    void spend(CopyRoute route, long bytes) {
      sent.merge(route.from(), bytes, Long::sum);
      taken.merge(route.to(), bytes, Long::sum);
    }

    void exhaust(WorkerId worker) {
      spend(new CopyRoute(worker, worker), windowOf.applyAsLong(worker));
    }
  }

  /**
   * Takes repairs in the order given, the most endangered first, for as long as their workers have
   * budget left. Each copy comes from the holder that has least to send, among those whose route
   * has not failed and that do not lag.
   *
   * @param round breaks ties between holders, so that one that keeps failing is not always chosen
   */
  static RepairPlan of(
      List<ReplicaRepairList.FileRepair> repairs,
      BandwidthBudget budget,
      Set<CopyRoute> failed,
      Predicate<WorkerId> isLagging,
      int round) {
    Map<CopyRoute, List<DataFile>> transfers = new LinkedHashMap<>();

    for (ReplicaRepairList.FileRepair repair : repairs) {
      if (!Iterables.any(repair.targets(), budget::mayReceive)) {
        continue;
      }
      DataFile file = repair.file();
      List<WorkerId> holders = new ArrayList<>(file.holders());
      Collections.rotate(holders, round);
      for (WorkerId to : repair.targets()) {
        CopyRoute route =
            holders.stream()
                .map(from -> new CopyRoute(from, to))
                .min(
                    Comparator.<CopyRoute, Boolean>comparing(failed::contains)
                        .thenComparing(each -> isLagging.test(each.from()))
                        .thenComparingDouble(each -> budget.fullnessOf(each.from())))
                .orElseThrow();
        if (budget.allows(route)) {
          budget.spend(route, file.size());

          transfers.computeIfAbsent(route, _ -> new ArrayList<>()).add(file);
        }
      }
    }
    return new RepairPlan(transfers);
  }
}
