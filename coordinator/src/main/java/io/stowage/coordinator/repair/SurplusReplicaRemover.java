package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives up surplus replicas, but only after every holder that remains has read its own and found it
 * intact. The catalog knows only the names of the files that a returning worker has, and they may
 * all be damaged. For one thread.
 */
final class SurplusReplicaRemover {
  private static final long TIMEOUT_MINUTES = 10;

  /**
   * Some files that the same workers are to keep.
   *
   * @param asOf that of the list which named them
   * @param answers the files that each keeper has found damaged
   */
  private record Verification(
      List<ReplicaRepairList.FileRepair> repairs,
      long asOf,
      Map<WorkerId, CompletableFuture<ReplicaVerifier.Damage>> answers) {
    CompletableFuture<Void> ended() {
      return FutureCombinators.allOf(answers.values()).exceptionally(_ -> null);
    }
  }

  private final Catalog catalog;
  private final ReplicaVerifier verifier;

  private final long bytesPerWorker;
  private final List<Verification> underWay = new ArrayList<>();

  /** A worker is given no more to read while it has {@code bytesPerWorker} under way. */
  SurplusReplicaRemover(Catalog catalog, WorkerApiProvider workers, long bytesPerWorker) {

    this.catalog = catalog;

    this.verifier = new ReplicaVerifier(catalog, workers);
    this.bytesPerWorker = bytesPerWorker;
  }

  /** Starts to verify the files that have surplus replicas. Returns when each part of that ends. */
  List<CompletableFuture<Void>> start(List<ReplicaRepairList.FileRepair> repairs, long asOf) {
    Set<FileId> started = new HashSet<>();
    Map<WorkerId, Long> reading = new HashMap<>();
    Consumer<ReplicaRepairList.FileRepair> charge =
        repair -> {
          started.add(repair.file().id());
          keepersOf(repair)
              .forEach(keeper -> reading.merge(keeper, repair.file().size(), Long::sum));
        };
    underWay.forEach(verification -> verification.repairs().forEach(charge));
    Map<List<WorkerId>, List<ReplicaRepairList.FileRepair>> byKeepers = new LinkedHashMap<>();
    for (ReplicaRepairList.FileRepair repair : repairs) {
      List<WorkerId> keepers = keepersOf(repair);
      if (!repair.surplus().isEmpty()
          && !started.contains(repair.file().id())
          && keepers.stream()
              .allMatch(keeper -> reading.getOrDefault(keeper, 0L) < bytesPerWorker)) {
        charge.accept(repair);
        byKeepers.computeIfAbsent(keepers, _ -> new ArrayList<>()).add(repair);
      }
    }
    List<Verification> added =
        byKeepers.entrySet().stream()
            .map(each -> verify(each.getKey(), each.getValue(), asOf))
            .toList();
    underWay.addAll(added);
    return added.stream().map(Verification::ended).toList();
  }

  private static List<WorkerId> keepersOf(ReplicaRepairList.FileRepair repair) {
    return repair.file().holders().stream()
        .filter(holder -> !repair.surplus().contains(holder))
        .sorted()
        .toList();
  }

  private Verification verify(
      List<WorkerId> keepers, List<ReplicaRepairList.FileRepair> repairs, long asOf) {
    List<DataFile> files = repairs.stream().map(ReplicaRepairList.FileRepair::file).toList();
    Map<WorkerId, CompletableFuture<ReplicaVerifier.Damage>> answers = new TreeMap<>();
    for (WorkerId keeper : keepers) {
      answers.put(
          keeper, verifier.verify(keeper, files).orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES));
    }
    return new Verification(repairs, asOf, answers);
  }

  /**
   * Tells the catalog of the damage that was found, and of the surplus of the intact files.
   *
   * @param onUnreadable takes the files that no holder could read
   * @param onIntact takes each that all its keepers have read
   */
  void reportEnded(Consumer<Set<FileId>> onUnreadable, Consumer<FileId> onIntact) {
    List<Verification> ended = underWay.stream().filter(each -> each.ended().isDone()).toList();
    if (ended.isEmpty()) {
      return;
    }
    underWay.removeIf(ended::contains);
    // The catalog would ignore an old report about a worker that keeps discarding, as one that is
    // drained does. So the report is dated now, and restarts until now are looked for here.
    long now = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
    ClusterTopology topology = catalog.topology();
    ReplicaChangeReport surplus = new ReplicaChangeReport(topology, now);
    List<ReplicaReport> damaged = new ArrayList<>();
    for (Verification verification : ended) {
      Set<FileId> bad = new HashSet<>();
      boolean allAnswered = true;
      for (var answer : verification.answers().entrySet()) {
        WorkerId keeper = answer.getKey();
        if (answer.getValue().isCompletedExceptionally()
            || !topology.servesSince(keeper, verification.asOf())) {
          allAnswered = false;
        } else {
          ReplicaVerifier.Damage damage = answer.getValue().join();
          bad.addAll(damage.found());
          onUnreadable.accept(damage.unreadable());
          damage.reports(keeper, topology, verification.asOf()).forEach(damaged::add);
        }
      }
      for (ReplicaRepairList.FileRepair repair : verification.repairs()) {
        if (allAnswered && !bad.contains(repair.file().id())) {
          onIntact.accept(repair.file().id());
          repair.surplus().forEach(holder -> surplus.add(holder, List.of(repair.file().id())));
        }
      }
    }
    catalog.dropDamaged(damaged);
    surplus.report(catalog, ReplicaCatalogCommand.DropSurplusReplicas::new);
  }
}
