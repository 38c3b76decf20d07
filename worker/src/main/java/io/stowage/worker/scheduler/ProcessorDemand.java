package io.stowage.worker.scheduler;

import io.stowage.worker.thread.ProcessClock;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Adds up the processor time that tasks get, and the time for which they could run while the kernel
 * runs something else. A task that waits for its turn, a disk or a link counts in neither. Only
 * Linux tells the second time; elsewhere nothing is counted. Safe for many threads.
 */
public final class ProcessorDemand {
  private static final Path OWN_THREAD = Path.of("/proc/thread-self");
  private static final int LONGEST_LINE = 64;

  private final AtomicLong obtainedNanos = new AtomicLong();
  private final AtomicLong deniedNanos = new AtomicLong();
  private final ThreadLocal<Optional<Account>> accounts = ThreadLocal.withInitial(this::open);
  private int tasks;
  private long processNanos;
  private long processClock;

  /**
   * The times since the previous {@link #take}.
   *
   * @param processNanos what the whole process got while it had tasks, their own time included
   */
  public record Times(long obtainedNanos, long deniedNanos, long processNanos) {}

  /** What one thread has had since it was last counted. */
  final class Account {
    private final Path thread;
    private long obtained = -1;
    private long denied;

    private Account(Path thread) {
      this.thread = thread;
    }

    void begin() {
      countProcess(1);
    }

    void end() {
      count();
      countProcess(-1);
    }

    /** Any thread may call this, so that a long task is counted while it runs. */
    synchronized void count() {
      try {
        String text = startOf("schedstat");
        int gap = text.indexOf(' ');
        long nowObtained = Long.parseLong(text, 0, gap, 10);
        long nowDenied = Long.parseLong(text, gap + 1, text.indexOf(' ', gap + 1), 10);
        if (obtained >= 0) {
          obtainedNanos.addAndGet(nowObtained - obtained);
          deniedNanos.addAndGet(nowDenied - denied);
        }
        obtained = nowObtained;
        denied = nowDenied;
      } catch (IOException | IndexOutOfBoundsException | NumberFormatException _) {
        obtained = -1; // The thread has ended, or this kernel does not count.
      }
    }

    /** Whether the kernel runs the thread, or would if it had a processor. */
    boolean isRunnable() {
      try {
        String text = startOf("stat");
        return text.startsWith(") R", text.lastIndexOf(')'));
      } catch (IOException _) {
        return false;
      }
    }

    private String startOf(String file) throws IOException {
      byte[] line = new byte[LONGEST_LINE];
      try (var in = new FileInputStream(thread.resolve(file).toFile())) {
        return new String(line, 0, Math.max(0, in.read(line)), StandardCharsets.US_ASCII);
      }
    }
  }

  /** Empty where the kernel does not count for this thread. */
  Optional<Account> accountOfThisThread() {
    return Thread.currentThread().isVirtual() ? Optional.empty() : accounts.get();
  }

  private Optional<Account> open() {
    try {
      var account = new Account(OWN_THREAD.toRealPath());
      account.count();
      return Optional.of(account);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private synchronized void countProcess(int moreTasks) {
    long now = ProcessClock.nanos();
    processNanos += tasks > 0 ? now - processClock : 0;
    processClock = now;
    tasks += moreTasks;
  }

  synchronized Times take() {
    countProcess(0);
    var times = new Times(obtainedNanos.getAndSet(0), deniedNanos.getAndSet(0), processNanos);
    processNanos = 0;
    return times;
  }
}
