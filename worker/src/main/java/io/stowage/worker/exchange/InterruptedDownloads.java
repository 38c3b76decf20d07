package io.stowage.worker.exchange;

import io.stowage.execution.operator.Resource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps what an attempt's tasks had downloaded when they failed. If one sender in a hundred dies,
 * every receiver fails and is run again. Each then needs to fetch only the shuffle partition that
 * was recomputed.
 */
public final class InterruptedDownloads implements Resource {
  private final Map<Key, ReceiveBuffer> buffers = new HashMap<>();
  private boolean closed;

  /** What stays the same when a task is run again. */
  record Key(int stage, int node, int partition) {}

  synchronized void keep(Key key, ReceiveBuffer buffer) {
    if (closed || buffers.putIfAbsent(key, buffer) != null) {
      buffer.close();
    }
  }

  synchronized Optional<ReceiveBuffer> take(Key key) {
    return Optional.ofNullable(buffers.remove(key));
  }

  @Override
  public synchronized void close() {
    closed = true;
    Resource.closeAll(buffers.values());
    buffers.clear();
  }
}
