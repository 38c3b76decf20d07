package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadQueueTest {
  private static final int STEPS = 100;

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

  /** Reads come, callers leave, and the running read ends or fails, in a random order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void justTheReadsWhoseCallersWaitRunInOrderAndOneAtATime(long seed) throws Exception {
    var random = new Random(seed);
    var queue = new ReadQueue();
    BlockingQueue<Caller> begun = new LinkedBlockingQueue<>();
    // The read of the first is running.
    List<Caller> line = new ArrayList<>();
    for (int step = 0; step < STEPS || !line.isEmpty(); step++) {
      if (step < STEPS && (line.isEmpty() || random.nextInt(5) < 3)) {
        line.add(new Caller(queue, begun));
        if (line.size() == 1) {
          assertThat(begun.take()).isSameAs(line.getFirst());
        }
      } else if (random.nextBoolean()) {
        line.get(random.nextInt(line.size())).left.set(true);
      } else {
        line.removeFirst().end(random.nextBoolean());
        while (!line.isEmpty() && line.getFirst().left.get()) {
          assertThatThrownBy(line.removeFirst().answer::get)
              .hasRootCauseMessage("the caller has left");
        }
        if (!line.isEmpty()) {
          assertThat(begun.take()).isSameAs(line.getFirst());
        }
      }
      assertThat(begun).isEmpty();
    }
  }

  /** Once it is made, it has its place in the queue. Its read runs until the test ends it. */
  private static final class Caller {
    final AtomicBoolean left = new AtomicBoolean();
    final CompletableFuture<String> result = new CompletableFuture<>();
    final FutureTask<String> answer;

    Caller(ReadQueue queue, Queue<Caller> begun) {
      answer =
          new FutureTask<>(
              () ->
                  queue.inTurn(
                      left::get,
                      () -> {
                        begun.add(this);
                        return result.join();
                      }));
      Thread thread = Thread.ofPlatform().daemon().start(answer);
      while (thread.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
    }

    void end(boolean fails) throws Exception {
      if (fails) {
        result.completeExceptionally(new IllegalStateException("it failed"));
        assertThatThrownBy(answer::get).hasRootCauseMessage("it failed");
      } else {
        result.complete("rows");
        assertThat(answer.get()).isEqualTo("rows");
      }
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
