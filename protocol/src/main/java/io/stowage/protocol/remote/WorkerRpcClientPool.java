package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.rpc.RpcTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an RPC client for each worker that a directory knows. It watches them, and fails the calls
 * to a worker that has become unreachable.
 */
public final class WorkerRpcClientPool implements WorkerApiProvider, AutoCloseable {
  private static final long WATCH_MILLIS = WorkerConnection.CHECK_INTERVAL.toMillis();

  private final RpcTransport transport;
  private final WorkerDirectory directory;
  private final EncodedStageCache stages;
  private final Map<WorkerId, WorkerConnection> connections = new ConcurrentHashMap<>();
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("peer-watch").factory());

  public WorkerRpcClientPool(RpcTransport transport, WorkerDirectory directory) {
    this.transport = transport;
    this.directory = directory;
    this.stages = new EncodedStageCache(directory);
    var _ =
        watch.scheduleWithFixedDelay(
            this::checkConnections, WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * A worker is not blamed for answers that have arrived, and that this process has yet to read.
   */
  private void checkConnections() {
    transport.caughtUp().join();
    connections.values().forEach(WorkerConnection::check);
  }

  @Override
  public WorkerApi link(WorkerId worker) {
    WorkerConnection connection =
        connections.computeIfAbsent(
            worker, _ -> new WorkerConnection(worker, transport, directory));
    return new WorkerRpcClient(connection, stages, directory);
  }

  @Override
  public boolean isLagging(WorkerId worker) {
    return directory.isLagging(worker);
  }

  @Override
  public void close() {
    watch.shutdownNow();
  }
}
