package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final CatalogState state = new CatalogState();

  @Test
  void readsWhoseCallersLeaveWhileTheyWaitAreDroppedAndTheOthersAnswered() throws Exception {
    var left = new AtomicBoolean();
    List<FutureTask<?>> dropped = new ArrayList<>();
    List<FutureTask<?>> answered = new ArrayList<>();
    synchronized (state) {
      answered.add(startRead(() -> false, Thread.State.BLOCKED));
      for (int i = 0; i < 20; i++) {
        // They wait in the queue, and not for the lock that commands take.
        dropped.add(startRead(left::get, Thread.State.WAITING));
        answered.add(startRead(() -> false, Thread.State.WAITING));
      }
      left.set(true);
    }

    for (FutureTask<?> read : answered) {
      assertThat(read.get()).isEqualTo(state.read(new CatalogQuery.ListUsers()));
    }
    for (FutureTask<?> read : dropped) {
      assertThatThrownBy(read::get).hasRootCauseMessage("the caller has left");
    }
  }

  private FutureTask<?> startRead(BooleanSupplier left, Thread.State waits) {
    var read = new FutureTask<>(() -> state.read(new CatalogQuery.ListUsers(), left));
    Thread thread = Thread.ofPlatform().daemon().start(read);
    while (thread.getState() != waits) {
      Thread.onSpinWait();
    }
    return read;
  }
}
