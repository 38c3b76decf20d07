package io.stowage.coordinator.copyin;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.adaptive.FieldStatisticsMerger;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.storage.disk.DiskErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends the spooled input of a COPY to the workers in chunks. They parse it in parallel into a
 * temporary table that only this attempt can see.
 */
public final class CopyInputLoader {
  /** The name of that table. */
  public static final String TABLE = "system.stdin";

  private static final int MOST_CHUNKS_UNDER_WAY = 16;
  private static final Duration WATCH = Duration.ofMillis(250);
  private static final Duration HUNG = Duration.ofMinutes(1);

  /**
   * A chunk is in memory twice while it is sent, so all loads together take a quarter of the heap.
   */
  private static final int ALL_KILOBYTES = (int) (Runtime.getRuntime().maxMemory() / 8 / 1024);

  private static final Semaphore KILOBYTES_UNDER_WAY =
      new Semaphore(ALL_KILOBYTES, /* fair= */ true);

  /** One load's chunks on their way to a worker take this part of its memory, at most. */
  private static final int WORKER_MEMORY_SHARE = 8;

  private final long mostKilobytes;
  private int kilobytes;
  private final CopyInputSpool spool;
  private final List<Field> fields;
  private final AttemptExecution execution;
  private final Supplier<ClusterTopology> topologies;
  private final List<WorkerId> workers;
  private final int partitions;
  private int tasks;

  private record ChunkInFlight(
      int chunk, WorkerId worker, CompletableFuture<TaskOutcome> outcome) {}

  public CopyInputLoader(
      CopyInputSpool spool,
      List<Field> fields,
      long attempt,
      AttemptExecution execution,
      Supplier<ClusterTopology> topologies) {
    this.spool = spool;
    this.fields = fields;
    this.execution = execution;
    this.topologies = topologies;
    ClusterTopology topology = topologies.get();
    this.workers = new ArrayList<>(topology.up().stream().map(RegisteredWorker::id).toList());
    // A chunk has one holder, which no later step of the attempt could do without.
    workers.removeAll(
        execution
            .clusterLoad()
            .recentlyUnreachable(
                id -> topology.worker(id).map(RegisteredWorker::incarnation).orElse(-1L))
            .stream()
            .limit(workers.size() / 2)
            .toList());
    List<WorkerId> away =
        workers.stream()
            .filter(
                id ->
                    execution.clusterLoad().isLagging(id) || execution.clusterLoad().isCordoned(id))
            .toList();
    if (away.size() < workers.size()) {
      workers.removeAll(away);
    }
    this.partitions = Math.clamp(spool.chunks(), 1, topology.placement().slices());
    this.mostKilobytes =
        topology.up().stream().mapToLong(worker -> worker.spec().memory()).sum()
            / WORKER_MEMORY_SHARE
            / 1024;
    Collections.rotate(workers, Long.hashCode(attempt));
  }

  /**
   * Collects the chunks' results in input order, so that the first bad line is the one reported.
   */
  public TableManifest run() throws InterruptedException {
    try {
      return manifest(sendAll());
    } finally {
      KILOBYTES_UNDER_WAY.release(kilobytes);
      kilobytes = 0;
    }
  }

  private List<TaskReport> sendAll() throws InterruptedException {
    Deque<ChunkInFlight> underWay = new ArrayDeque<>();
    List<TaskReport> reports = new ArrayList<>();
    int next = 0;
    while (reports.size() < spool.chunks()) {
      while (next < spool.chunks() && underWay.size() < MOST_CHUNKS_UNDER_WAY && reserve(next)) {
        underWay.add(send(next++));
      }
      ChunkInFlight first = underWay.remove();
      switch (await(first)) {
        case TaskOutcome.Done(TaskReport report) -> {
          reports.add(report);
          kilobytes -= kilobytesOf(first.chunk());
          KILOBYTES_UNDER_WAY.release(kilobytesOf(first.chunk()));
        }
        case TaskOutcome.Failed(TaskFault.JobError(SqlState state, String message)) ->
            throw new StowageException(state, message);
        case TaskOutcome.Failed _ -> {
          workers.remove(first.worker());
          underWay.push(send(first.chunk()));
        }
      }
    }
    return reports;
  }

  /**
   * Takes memory for a chunk. Only a load that holds none waits for it, so loads cannot deadlock.
   */
  private boolean reserve(int chunk) throws InterruptedException {
    int wanted = kilobytesOf(chunk);
    if (kilobytes == 0) {
      KILOBYTES_UNDER_WAY.acquire(wanted);
    } else if (kilobytes + wanted > mostKilobytes
        || KILOBYTES_UNDER_WAY.hasQueuedThreads()
        || !KILOBYTES_UNDER_WAY.tryAcquire(wanted)) {
      return false;
    }
    kilobytes += wanted;
    return true;
  }

  private int kilobytesOf(int chunk) {
    return Math.min(Math.ceilDiv(spool.length(chunk), 1 << 10), ALL_KILOBYTES);
  }

  /** How many task ids it has used. */
  public int tasks() {
    return tasks;
  }

  private ChunkInFlight send(int chunk) {
    if (workers.isEmpty()) {
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES,
          "no worker could take the input of COPY; check that they are up, or %s, and try again"
              .formatted(DiskErrors.HOW_TO_FREE_ROOM));
    }
    WorkerId worker = workers.get(chunk % partitions % workers.size());
    return new ChunkInFlight(
        chunk, worker, execution.load(worker, tasks++, fields, spool.chunk(chunk)));
  }

  private TaskOutcome await(ChunkInFlight sent) throws InterruptedException {
    long since = System.nanoTime();
    while (topologies.get().serves(sent.worker())) {
      try {
        return sent.outcome().get(WATCH.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        // A frozen worker falls silent, but one whose disk hangs does not.
        boolean seemsHung =
            (execution.clusterLoad().isSilent(sent.worker())
                    || System.nanoTime() - since >= HUNG.toNanos())
                && workers.size() > 1;
        if (seemsHung || !workers.contains(sent.worker())) {
          break;
        }
      } catch (ExecutionException _) {
        break;
      }
    }
    sent.outcome().cancel(true);
    return new TaskOutcome.Failed(new TaskFault.WorkerLost(sent.worker()));
  }

  private TableManifest manifest(List<TaskReport> reports) {
    List<DataFile> files =
        IntStream.range(0, reports.size())
            .boxed()
            .flatMap(
                chunk ->
                    reports.get(chunk).files().stream()
                        .map(file -> file.inPartition(chunk % partitions)))
            .sorted(Comparator.comparingInt(DataFile::partition))
            .toList();
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    var statistics =
        new TableStatistics(
            rows,
            Math.ceilDiv(rows, partitions),
            files.size(),
            FieldStatisticsMerger.merge(reports, fields.size()));
    Layout layout = new Layout(new TablePartitioning.Unpartitioned(partitions), List.of());
    return new TableManifest(new Table(TABLE, fields, layout, 0, 0, List.of(), statistics), files);
  }
}
