package io.stowage.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.worker.thread.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final TaskScheduler scheduler = new TaskScheduler("test", 1, new MemoryPool(1 << 20));
  private final CancellationToken cancellation = new CancellationToken();
  private final AtomicInteger attempts = new AtomicInteger();
  private volatile boolean finish;

  @AfterEach
  void stop() {
    cancellation.cancel();
    scheduler.close();
  }

  private JobShare job(String user) {
    return new JobShare(user, attempts.incrementAndGet(), false);
  }

  private CompletableFuture<Integer> small() {
    return scheduler.submit(job("bob"), cancellation, _ -> 42);
  }

  @Test
  void aTaskSinksWhenItsJobTurnsLongAndTakesNoOtherWithIt() {
    CompletableFuture<ThreadPriority> queuedBehind = new CompletableFuture<>();
    CompletableFuture<ThreadPriority> first =
        scheduler.submit(
            job("ann"),
            cancellation,
            checkpoint -> {
              ThreadPriority atStart = ThreadPriority.current();
              while (ThreadPriority.current() != ThreadPriority.LONG_WORK) {
                var _ = scheduler.takeDemand();
                checkpoint.check();
              }
              var _ = priorityOfSmall().thenAccept(queuedBehind::complete);
              return atStart;
            });

    assertThat(List.of(first, queuedBehind))
        .allSatisfy(
            it -> assertThat(it).succeedsWithin(PATIENCE).isEqualTo(ThreadPriority.SHORT_WORK));
    assertThat(priorityOfSmall()).succeedsWithin(PATIENCE).isEqualTo(ThreadPriority.SHORT_WORK);
  }

  private CompletableFuture<ThreadPriority> priorityOfSmall() {
    return scheduler.submit(job("bob"), cancellation, _ -> ThreadPriority.current());
  }

  @Test
  void thousandsOfCancelledTasksEndOnAFewThreads() {
    JobShare job = job("ann");
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Integer>> tasks =
        IntStream.range(0, 2000)
            .mapToObj(_ -> scheduler.submit(job, cancellation, TaskSchedulerTest::computeForEver))
            .map(
                task ->
                    task.exceptionally(
                        _ -> {
                          threads.add(Thread.currentThread());
                          // Cleaning up takes a moment, in which the thread can take no other task.
                          LockSupport.parkNanos(200_000);
                          return 0;
                        }))
            .toList();

    cancellation.cancel();

    assertThat(tasks).allSatisfy(task -> assertThat(task).succeedsWithin(PATIENCE));
    assertThat(threads).hasSizeLessThan(8);
  }

  private static int computeForEver(TaskCheckpoint checkpoint) {
    while (true) {
      checkpoint.check();
    }
  }

  @Test
  void evictedTasksUnwindAndRunAgain() {
    AtomicInteger starts = new AtomicInteger();
    AtomicInteger open = new AtomicInteger();
    List<CompletableFuture<Integer>> tasks =
        IntStream.range(0, 9)
            .mapToObj(
                number ->
                    scheduler.submit(
                        job("ann" + number),
                        cancellation,
                        checkpoint -> {
                          starts.incrementAndGet();
                          open.incrementAndGet();
                          try {
                            while (!finish) {
                              checkpoint.check();
                            }
                            return number;
                          } finally {
                            open.decrementAndGet();
                          }
                        }))
            .toList();
    assertThat(small()).succeedsWithin(PATIENCE).isEqualTo(42);
    assertThat(tasks).noneMatch(CompletableFuture::isDone);
    finish = true;
    for (int number = 0; number < tasks.size(); number++) {
      assertThat(tasks.get(number)).succeedsWithin(PATIENCE).isEqualTo(number);
    }
    assertThat(starts).hasValueGreaterThan(tasks.size());
    assertThat(open).hasValue(0);
  }

  @Test
  void aTaskThatWaitsInASystemCallLosesItsCore() throws IOException {
    Pipe pipe = Pipe.open();
    var readersThread = new CompletableFuture<Thread>();
    try (Pipe.SinkChannel sink = pipe.sink();
        Pipe.SourceChannel source = pipe.source()) {
      CompletableFuture<Integer> reader =
          scheduler.submit(
              job("ann"),
              cancellation,
              _ -> {
                readersThread.complete(Thread.currentThread());
                try {
                  return source.read(ByteBuffer.allocate(1));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      assertThat(small()).succeedsWithin(PATIENCE);
      awaitSystemCall(readersThread.join());
      var _ = scheduler.findStalls();
      assertThat(scheduler.findStalls().affect(cancellation)).isTrue();
      sink.write(ByteBuffer.allocate(1));
      assertThat(reader).succeedsWithin(PATIENCE).isEqualTo(1);
    }
  }

  /** A task may lose its core on its way to the call, and then still computes for a moment. */
  private static void awaitSystemCall(Thread reader) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!reader.getStackTrace()[0].getMethodName().equals("read0")) {
      assertThat(System.nanoTime()).isLessThan(deadline);
    }
  }

  @Test
  void aSuspendedTaskThatHoldsALockGetsTheCoreFromOneThatWaitsForIt() {
    ReentrantLock lock = new ReentrantLock();
    CompletableFuture<Boolean> locked = new CompletableFuture<>();
    var _ =
        scheduler.submit(
            job("ann"),
            cancellation,
            checkpoint -> {
              lock.lock();
              try {
                locked.complete(true);
                while (!lock.hasQueuedThreads()) {
                  checkpoint.check();
                }
                return true;
              } finally {
                lock.unlock();
              }
            });
    locked.join();
    CompletableFuture<Boolean> waiter =
        scheduler.submit(
            job("bob"),
            cancellation,
            _ -> {
              lock.lock();
              try {
                return true;
              } finally {
                lock.unlock();
              }
            });
    assertThat(waiter).succeedsWithin(PATIENCE);
  }
}
