package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Has every worker verify the checksums of its replicas, table by table, and reports those that are
 * damaged or missing so that repair replaces them. The coordinator drives this because only the
 * catalog knows which files a worker should have, and their checksums. For one thread.
 */
public final class Scrubber {
  private static final Duration SHORTEST_STEP = Duration.ofSeconds(1);
  private static final long STEP_TIMEOUT_MINUTES = 10;
  private static final int FILES_PER_STEP = 1000;

  private final Catalog catalog;
  private final Workers workers;
  private final Pace pace;
  private final Map<WorkerId, Deque<DataFile>> unread = new TreeMap<>();
  private String table = "";
  private long asOf;

  public Scrubber(Catalog catalog, Workers workers, Pace pace) {
    this.catalog = catalog;
    this.workers = workers;
    this.pace = pace;
  }

  /** Checks about a second's worth of files on each holder, and returns how long to pause. */
  public Duration step(Topology topology) {
    if (unread.isEmpty() && !startNextTables()) {
      return pace.scrubPause();
    }
    FuzzResults damaged = new FuzzResults(topology, asOf);
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    long heaviest = 0;
    for (Map.Entry<WorkerId, Deque<DataFile>> entry : unread.entrySet()) {
      WorkerId holder = entry.getKey();
      List<DataFile> files = new ArrayList<>();
      long bytes = 0;
      while (!entry.getValue().isEmpty()
          && bytes < pace.scrubBytesPerSecond()
          && files.size() < FILES_PER_STEP) {
        files.add(entry.getValue().removeFirst());
        bytes += files.getLast().size();
      }
      heaviest = Math.max(heaviest, bytes);
      if (topology
          .worker(holder)
          .filter(worker -> worker.serves() && worker.incarnation() <= asOf)
          .isPresent()) {
        answers.add(workers.link(holder).verify(files).thenAccept(bad -> damaged.add(holder, bad)));
      }
    }
    unread.values().removeIf(Deque::isEmpty);
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .orTimeout(STEP_TIMEOUT_MINUTES, TimeUnit.MINUTES)
        .exceptionally(_ -> null)
        .join();
    damaged.report(catalog, CopyCommand.DropDamaged::new);
    return Collections.max(
        List.of(SHORTEST_STEP, Pace.timeFor(heaviest, pace.scrubBytesPerSecond())));
  }

  /** False at the end of a pass. */
  private boolean startNextTables() {
    asOf = catalog.call(new Query.ListLiveAttempts()).asOf();
    List<Manifest> next = catalog.call(new Query.ListManifests(table));
    if (next.isEmpty()) {
      table = "";
      return false;
    }
    table = next.getLast().table().name();
    for (DataFile file : next.stream().flatMap(each -> each.files().stream()).toList()) {
      DataFile bare = file.heldBy(List.of());
      file.holders()
          .forEach(holder -> unread.computeIfAbsent(holder, _ -> new ArrayDeque<>()).add(bare));
    }
    return true;
  }
}
