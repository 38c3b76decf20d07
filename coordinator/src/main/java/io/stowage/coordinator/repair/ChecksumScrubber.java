package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApiProvider;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Has every worker verify the checksums of its replicas, a page of files at a time, and reports
 * those that are damaged or missing so that repair replaces them. The coordinator drives this
 * because only the catalog knows which files a worker should have, and their checksums. For one
 * thread.
 */
public final class ChecksumScrubber {
  private static final Duration SHORTEST_STEP = Duration.ofSeconds(1);
  private static final long STEP_TIMEOUT_MINUTES = 10;
  private static final int FILES_PER_STEP = 1000;

  private final Catalog catalog;
  private final ReplicaVerifier verifier;

  private final RepairSettings settings;
  private final Map<WorkerId, Deque<DataFile>> unread = new TreeMap<>();
  private Optional<FileId> lastFile = Optional.empty();

  private long asOf;

  ChecksumScrubber(Catalog catalog, WorkerApiProvider workers, RepairSettings settings) {

    this.catalog = catalog;

    this.verifier = new ReplicaVerifier(catalog, workers);
    this.settings = settings;
  }

  /** Checks about a second's worth of files on each holder, and returns how long to pause. */
  public Duration step(ClusterTopology topology) {
    if (unread.isEmpty() && !startNextPage(topology)) {
      return settings.scrubPause();
    }
    long listedAt = asOf;
    List<ReplicaReport> damaged = new CopyOnWriteArrayList<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    long heaviest = 0;
    for (Map.Entry<WorkerId, Deque<DataFile>> entry : unread.entrySet()) {
      WorkerId holder = entry.getKey();
      List<DataFile> files = new ArrayList<>();
      long bytes = 0;
      while (!entry.getValue().isEmpty()
          && bytes < settings.scrubBytesPerSecond()
          && files.size() < FILES_PER_STEP) {
        files.add(entry.getValue().removeFirst());
        bytes += files.getLast().size();
      }
      heaviest = Math.max(heaviest, bytes);
      if (topology.servesSince(holder, asOf)) {
        answers.add(
            verifier
                .verify(holder, files)
                .thenAccept(
                    damage -> damage.reports(holder, topology, listedAt).forEach(damaged::add)));
      }
    }
    unread.values().removeIf(Deque::isEmpty);
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .orTimeout(STEP_TIMEOUT_MINUTES, TimeUnit.MINUTES)
        .exceptionally(_ -> null)
        .join();
    catalog.dropDamaged(List.copyOf(damaged));
    return Collections.max(
        List.of(SHORTEST_STEP, RepairSettings.timeFor(heaviest, settings.scrubBytesPerSecond())));
  }

  /** False at the end of a pass. */
  private boolean startNextPage(ClusterTopology topology) {
    asOf = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
    Optional<List<DataFile>> page = nextFiles();
    for (DataFile file : page.orElse(List.of())) {
      DataFile bare =
          file.forCopying().heldBy(file.holders().stream().filter(topology::serves).toList());
      bare.holders()
          .forEach(holder -> unread.computeIfAbsent(holder, _ -> new ArrayDeque<>()).add(bare));
    }
    return page.isPresent();
  }

  private Optional<List<DataFile>> nextFiles() {
    List<DataFile> files = catalog.call(new CatalogQuery.ListLiveFiles(lastFile));
    lastFile = files.isEmpty() ? Optional.empty() : Optional.of(files.getLast().id());
    return lastFile.map(_ -> files);
  }
}
