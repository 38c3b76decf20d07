package io.stowage.worker.thread;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link ThreadPriority} take effect, in a process that is nothing but a worker.
 *
 * <p>The invariant is that no thread which serves was started by a lowered one. Pools start their
 * threads through {@link #start}, and those that the JDK would start on demand are started here.
 * See journal/serving-first.md.
 */
public final class ProcessPriorities {
  private static final Path THREADS = Path.of("/proc/self/task");

  /**
   * The quick compiler is not lowered: it takes little time, and serving is slow until it has run.
   */
  private static final String OPTIMIZING_COMPILER = "C2 CompilerThre";

  private static final long GATHERING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static volatile @Nullable ProcessPriorities enabled;

  private final int baseNiceness = Niceness.ofThisThread();
  private final Executor starter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("starter").daemon().factory());

  private ProcessPriorities() {}

  /** To be called before any task runs. It does nothing except on Linux. */
  public static void enable() {
    if (Files.isDirectory(THREADS)) {
      var priorities = new ProcessPriorities();
      priorities.starter.execute(ProcessPriorities::startThreadsOfTheJdk);
      priorities.lowerOptimizingCompiler();
      enabled = priorities;
    }
  }

  /** Starts a thread at the priority of serving, whatever that of the caller is. */
  public static void start(Thread.Builder thread, Runnable work) {
    ProcessPriorities priorities = enabled;
    if (priorities == null) {
      thread.start(work);
    } else {
      priorities.starter.execute(() -> thread.start(work));
    }
  }

  static void applyToThisThread(ThreadPriority priority) {
    ProcessPriorities priorities = enabled;
    if (priorities != null) {
      priorities.apply(Niceness.THIS_THREAD, priority);
    }
  }

  private void apply(int kernelThread, ThreadPriority priority) {
    Niceness.set(kernelThread, baseNiceness + priority.niceness);
  }

  /** Any lower, and a cold worker on a full core would stay cold for longer. */
  private void lowerOptimizingCompiler() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).equals(OPTIMIZING_COMPILER)) {
          apply(Integer.parseInt(thread.getFileName().toString()), ThreadPriority.SHORT_WORK);
        }
      }
    } catch (IOException _) {
      // They then compete with serving, which costs only time.
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException _) {
      return ""; // It has ended.
    }
  }

  /**
   * Starts the timer of futures, and all carriers of virtual threads, by keeping each busy until
   * the last has come. They end only after 30 s without any virtual thread, and a worker runs one
   * twice a second.
   */
  private static void startThreadsOfTheJdk() {
    var _ = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MILLISECONDS);
    int carriers = Runtime.getRuntime().availableProcessors();
    AtomicInteger missing = new AtomicInteger(carriers);
    long deadline = System.nanoTime() + GATHERING_NANOS;
    Runnable gather =
        () -> {
          missing.decrementAndGet();
          while (missing.get() > 0 && System.nanoTime() - deadline < 0) {
            Thread.onSpinWait();
          }
        };
    IntStream.range(0, carriers).forEach(_ -> Thread.startVirtualThread(gather));
  }
}
