package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.link.Workers;
import io.stowage.protocol.rpc.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an RPC client for each worker that a directory knows. It watches them, and fails the calls
 * to a worker that has become unreachable.
 */
public final class RemoteWorkers implements Workers, AutoCloseable {
  private static final long WATCH_MILLIS = WorkerConnection.CHECK_INTERVAL.toMillis();

  private final Transport transport;
  private final Directory directory;
  private final EncodedStages stages;
  private final Map<WorkerId, WorkerConnection> connections = new ConcurrentHashMap<>();
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("peer-watch").factory());

  public RemoteWorkers(Transport transport, Directory directory) {
    this.transport = transport;
    this.directory = directory;
    this.stages = new EncodedStages(directory);
    var _ =
        watch.scheduleWithFixedDelay(
            () -> connections.values().forEach(WorkerConnection::check),
            WATCH_MILLIS,
            WATCH_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public WorkerLink link(WorkerId worker) {
    WorkerConnection connection =
        connections.computeIfAbsent(
            worker, _ -> new WorkerConnection(worker, transport, directory));
    return new RemoteWorker(connection, stages, directory);
  }

  @Override
  public void close() {
    watch.shutdownNow();
  }
}
