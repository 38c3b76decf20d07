package io.stowage.coordinator.lifecycle;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.link.FutureCombinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Calls the holders of files that are about to be published. A holder may have died since it
 * confirmed its replica, which the catalog learns only seconds later.
 *
 * <p>Only an answer to the call counts. A holder that is slow to give it may be replaced by
 * another, but is never assumed to be there. See journal/publish.md.
 */
record HolderCheck(
    AttemptExecution execution, ClusterTopology topology, StatementCancellation cancellation) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration WATCH = Duration.ofMillis(25);
  private static final Duration LEAST_PATIENCE = Duration.ofMillis(300);

  /** 10 MB/s. */
  private static final long COPIED_BYTES_PER_MILLI = 10_000;

  /**
   * Whether two machines answer for each list of holders. While one keeps it waiting, it looks
   * whether the files have gained others.
   */
  boolean areSafe(List<List<WorkerId>> holderLists, Supplier<List<List<WorkerId>>> current) {
    List<List<WorkerId>> next = holderLists;
    while (true) {
      List<List<WorkerId>> asked = next;
      Set<WorkerId> silent =
          silentAmong(
              asked,
              (unanswered, waited) ->
                  waited.toMillis() % LEAST_PATIENCE.toMillis() == 0 && !current.get().equals(asked)
                      ? unanswered
                      : Set.of());
      if (asked.stream().allMatch(it -> areEnough(Sets.difference(Set.copyOf(it), silent)))) {
        return true;
      }
      next = current.get();
      if (next.equals(asked)) {
        return false;
      }
    }
  }

  /**
   * The holders that do not answer, of files that can be copied again. As long as its files have
   * other holders and machines to go to, a holder is not waited for if the cluster knows it to be
   * silent.
   *
   * @param impatient whether one is also given up once copying its files would have taken no longer
   *     than the wait for it has
   */
  Set<WorkerId> silentAmongReplaceable(List<DataFile> files, boolean impatient) {
    List<List<WorkerId>> holderLists = files.stream().map(DataFile::holders).distinct().toList();
    ClusterLoad load = execution.clusterLoad();
    return silentAmong(
        holderLists,
        (unanswered, waited) -> {
          Set<WorkerId> hopeless = new TreeSet<>(Sets.filter(unanswered, load::isSilent));
          if (impatient && waited.compareTo(LEAST_PATIENCE) >= 0) {
            Map<WorkerId, Long> bytes = bytesByHolder(files);
            unanswered.stream()
                .filter(holder -> !load.networkMayDelay(holder))
                .filter(
                    holder ->
                        bytes.getOrDefault(holder, 0L)
                            <= waited.toMillis() * COPIED_BYTES_PER_MILLI)
                .forEach(hopeless::add);
          }
          Predicate<WorkerId> isAway = id -> hopeless.contains(id) || load.isSilent(id);
          return !hopeless.isEmpty()
                  && holderLists.stream().noneMatch(holders -> holders.stream().allMatch(isAway))
                  && areEnough(Sets.filter(topology.workers().keySet(), isAway.negate()::test))
              ? hopeless
              : Set.of();
        });
  }

  private static Map<WorkerId, Long> bytesByHolder(List<DataFile> files) {
    Map<WorkerId, Long> bytes = new HashMap<>();
    files.forEach(file -> file.holders().forEach(it -> bytes.merge(it, file.size(), Long::sum)));
    return bytes;
  }

  /** Waits only until two machines have answered for each list, or all its holders have failed. */
  private Set<WorkerId> silentAmong(
      List<List<WorkerId>> holderLists,
      BiFunction<Set<WorkerId>, Duration, Set<WorkerId>> hopelessAmong) {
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
    for (Duration waited = WATCH;
        waited.compareTo(PATIENCE) <= 0 && !cancellation.await(all, false, WATCH);
        waited = waited.plus(WATCH)) {
      Set<WorkerId> unanswered = Set.copyOf(Maps.filterValues(pings, it -> !it.isDone()).keySet());
      Maps.filterKeys(pings, hopelessAmong.apply(unanswered, waited)::contains)
          .values()
          .forEach(ping -> ping.complete(false));
    }
    boolean inTime = all.isDone();
    return Set.copyOf(Maps.filterValues(pings, ping -> !ping.getNow(inTime)).keySet());
  }

  private boolean areEnough(Set<WorkerId> holders) {
    return topology.liveMachines(holders).size() >= Copyset.SAFE_COPIES;
  }
}
