package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Tells which calls have taken so much longer than their stage's others that a second try is worth
 * it.
 */
final class Stragglers {
  static final Duration GRACE = Duration.ofSeconds(1);
  private static final Duration HUNG = Duration.ofMinutes(1);
  private static final int TIMES_THE_MEDIAN = 3;
  private static final int ALWAYS_FEW = 4;
  private static final int ENDED_FOR_EACH_STRAGGLER = 20;

  private final Map<StageRun, List<Long>> durations = new HashMap<>();

  void ended(Call call, long now) {
    durations.computeIfAbsent(call.stage(), _ -> new ArrayList<>()).add(now - call.startedAt());
  }

  List<Call> among(Collection<Call> running, long now) {
    List<Call> late = new ArrayList<>();
    running.stream()
        .collect(Collectors.groupingBy(Call::stage, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (stage, calls) -> {
              List<Long> ended =
                  durations.getOrDefault(stage, List.of()).stream().sorted().toList();
              if (areFew(calls.size(), ended.size())) {
                long limit = GRACE.toNanos() + TIMES_THE_MEDIAN * ended.get(ended.size() / 2);
                calls.stream().filter(call -> now - call.startedAt() > limit).forEach(late::add);
              }
            });
    return late;
  }

  /**
   * Whether a late call's own worker is to blame. If the network may be, a second try would move
   * the same bytes over the same links. A worker that is not computing is waiting for a message,
   * unless its disk hangs, which is assumed only after a long time.
   */
  static boolean isWorthRepeating(Call call, ClusterLoad load, long now) {
    WorkerId worker = call.worker();
    boolean usesNetwork = call.stage().usesNetwork();
    if (usesNetwork && load.networkMayDelay(worker)) {
      return false;
    }
    return now - call.startedAt() > HUNG.toNanos()
        || (load.isComputing(worker) && !(usesNetwork && load.isTransferring(worker)));
  }

  /** When many are late the cluster is busy, and rivals would only make it busier. */
  private static boolean areFew(int running, int ended) {
    return running <= ended && running <= Math.max(ALWAYS_FEW, ended / ENDED_FOR_EACH_STRAGGLER);
  }
}
