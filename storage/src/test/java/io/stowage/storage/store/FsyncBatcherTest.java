package io.stowage.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FsyncBatcherTest {
  private final AtomicInteger syncs = new AtomicInteger();

  @Test
  void callersThatArriveDuringASyncShareTheNext() throws InterruptedException {
    Semaphore started = new Semaphore(0);
    Semaphore allowed = new Semaphore(0);
    FsyncBatcher group =
        new FsyncBatcher(
            () -> {
              started.release();
              allowed.acquireUninterruptibly();
              syncs.incrementAndGet();
            });
    List<Thread> callers = new ArrayList<>(List.of(Thread.ofPlatform().start(group::await)));
    started.acquire();
    for (int i = 0; i < 5; i++) {
      callers.add(Thread.ofPlatform().start(group::await));
      while (callers.getLast().getState() != Thread.State.BLOCKED) {
        Thread.sleep(1);
      }
    }
    allowed.release(callers.size());
    for (Thread caller : callers) {
      caller.join();
    }
    assertThat(syncs).hasValue(2);
  }
}
