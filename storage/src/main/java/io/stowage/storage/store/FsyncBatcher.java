package io.stowage.storage.store;

import java.util.concurrent.atomic.AtomicLong;

/** Batches fsync calls: all callers that arrive during one sync share the next one. */
final class FsyncBatcher {
  private final Runnable sync;
  private final AtomicLong requests = new AtomicLong();
  private long served;

  FsyncBatcher(Runnable sync) {
    this.sync = sync;
  }

  /** Returns once a sync that began after this call has succeeded. */
  void await() {
    long request = requests.incrementAndGet();
    synchronized (this) {
      if (served < request) {
        long covered = requests.get();
        sync.run();
        served = covered;
      }
    }
  }
}
