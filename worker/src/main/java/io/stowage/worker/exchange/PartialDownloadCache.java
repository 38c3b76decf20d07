package io.stowage.worker.exchange;

import io.stowage.execution.operator.CloseableResource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps what an attempt's tasks had downloaded when they failed. If one sender in a hundred dies,
 * every receiver fails and is run again. Each then needs to fetch only the shuffle partition that
 * was recomputed.
 */
public final class PartialDownloadCache implements CloseableResource {
  private final Map<Key, ShuffleReceiveBuffer> buffers = new HashMap<>();
  private boolean closed;

  /** What stays the same when a task is run again. */
  record Key(int stage, int node, int partition) {}

  synchronized void keep(Key key, ShuffleReceiveBuffer buffer) {
    if (closed || buffers.putIfAbsent(key, buffer) != null) {
      buffer.close();
    }
  }

  synchronized Optional<ShuffleReceiveBuffer> take(Key key) {
    return Optional.ofNullable(buffers.remove(key));
  }

  @Override
  public synchronized void close() {
    closed = true;
    CloseableResource.closeAll(buffers.values());
    buffers.clear();
  }
}
