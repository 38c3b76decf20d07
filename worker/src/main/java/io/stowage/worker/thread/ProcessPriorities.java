package io.stowage.worker.thread;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

  /** The quick compiler takes little time, and all other threads are slow until it has run. */
  private static final Map<String, ThreadPriority> COMPILERS =
      Map.of(
          "C1 CompilerThre", ThreadPriority.SHORT_WORK,
          "C2 CompilerThre", ThreadPriority.LONG_WORK);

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
      priorities.lowerCompilers();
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

  /** The JVM's further compiler threads are started by these, and so are low too. */
  private void lowerCompilers() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        ThreadPriority priority = COMPILERS.get(nameOf(thread));
        if (priority != null) {
          apply(Integer.parseInt(thread.getFileName().toString()), priority);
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
