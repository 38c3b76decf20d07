package io.stowage.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The deadlock takes every carrier of a JVM, so it gets a JVM of its own. */
class CarrierThreadWatchdogTest {
  private static final int CORES = 2;

  @Test
  void aNodeGoesOnAfterAllItsCarriersHaveWaitedForAClass() throws Exception {
    assertEndsWell(Deadlock.class);
  }

  @Test
  void aHeapThatIsFullForAWhileDoesNotEndAWorker() throws Exception {
    assertEndsWell(FullHeap.class);
  }

  private static void assertEndsWell(Class<?> main) throws Exception {
    Process node =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:ActiveProcessorCount=" + CORES,
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(node.waitFor(2, TimeUnit.MINUTES)).as("it went on").isTrue();
      assertThat(node.exitValue()).isZero();
    } finally {
      node.destroyForcibly();
    }
  }

  /** A worker exits if an Error ends one of its threads. */
  public static final class FullHeap {
    private static final Object[] NOTHING = {};
    private static Object[] kept = NOTHING;

    private FullHeap() {}

    public static void main(String[] args) throws InterruptedException {
      CarrierThreadWatchdog.start();
      Thread.sleep(1);
      for (int round = 0; round < 4; round++) {
        for (int size = 1 << 16; size > 0; size /= 16) {
          fill(size);
        }
        Thread.sleep(1000);
      }
      kept = NOTHING;
      boolean goesOn =
          Thread.getAllStackTraces().keySet().stream()
              .anyMatch(thread -> thread.getName().equals("carrier-watchdog"));
      Runtime.getRuntime().halt(goesOn ? 0 : 1);
    }

    private static void fill(int size) {
      try {
        while (true) {
          Object[] more = new Object[size];
          more[0] = kept;
          kept = more;
        }
      } catch (OutOfMemoryError _) {
        // Smaller pieces may still fit.
      }
    }
  }

  /** Sets up the example in {@link CarrierThreadWatchdog}, with work queued behind it. */
  public static final class Deadlock {
    private static final Object LOCK = new Object();
    private static final AtomicInteger USERS = new AtomicInteger();

    private static final class Initialized {
      static final int VALUE = passLock();
    }

    private Deadlock() {}

    public static void main(String[] args) throws InterruptedException {
      CarrierThreadWatchdog.start();
      Thread initializer;
      synchronized (LOCK) {
        awaitBlocked(Thread.startVirtualThread(Deadlock::passLock));
        initializer = Thread.ofPlatform().start(Deadlock::useClass);
        awaitBlocked(initializer);
        for (int i = 0; i < CORES; i++) {
          Thread.startVirtualThread(Deadlock::useClass);
        }
        while (USERS.get() <= CORES) {
          Thread.sleep(1);
        }
        for (int i = 0; i < 64; i++) {
          Thread.ofPlatform().start(() -> Thread.startVirtualThread(() -> {})).join();
        }
      }
      initializer.join();
    }

    private static int useClass() {
      USERS.incrementAndGet();
      return Initialized.VALUE;
    }

    private static int passLock() {
      synchronized (LOCK) {
        return USERS.get();
      }
    }

    private static void awaitBlocked(Thread thread) throws InterruptedException {
      while (thread.getState() != Thread.State.BLOCKED) {
        Thread.sleep(1);
      }
    }
  }
}
