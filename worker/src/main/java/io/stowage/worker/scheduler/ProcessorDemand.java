package io.stowage.worker.scheduler;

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

  /** The times since the previous {@link #take}. */
  public record Times(long obtainedNanos, long deniedNanos) {}

  /** What one thread has had since it was last counted. */
  final class Account {
    private final String file;
    private long obtained = -1;
    private long denied;

    private Account(String file) {
      this.file = file;
    }

    /** Any thread may call this, so that a long task is counted while it runs. */
    synchronized void count() {
      byte[] line = new byte[LONGEST_LINE];
      try (var in = new FileInputStream(file)) {
        String text = new String(line, 0, Math.max(0, in.read(line)), StandardCharsets.US_ASCII);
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
  }

  /** Empty where the kernel does not count for this thread. */
  Optional<Account> accountOfThisThread() {
    return Thread.currentThread().isVirtual() ? Optional.empty() : accounts.get();
  }

  private Optional<Account> open() {
    try {
      var account = new Account(OWN_THREAD.toRealPath().resolve("schedstat").toString());
      account.count();
      return Optional.of(account);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  Times take() {
    return new Times(obtainedNanos.getAndSet(0), deniedNanos.getAndSet(0));
  }
}
