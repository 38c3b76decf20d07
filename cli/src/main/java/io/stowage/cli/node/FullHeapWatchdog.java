package io.stowage.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a node that does little but collect garbage in a full heap, so that it is started again.
 * Such a node answers nobody, but need not end by itself: each collection may free just enough for
 * one more object, and a worker's threads survive an OutOfMemoryError.
 *
 * <p>A round is stuck if collections take most of the time, little is allocated between them, and
 * the heap is never seen to have room. Stuck rounds add their time to a balance, and all others
 * take theirs from it, so one odd round does not start the count again.
 *
 * <p>Once it has started, the watchdog must neither allocate nor load a class.
 */
final class FullHeapWatchdog {
  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final int ROUNDS = 12;

  /**
   * Long collections make a round longer. But so does a pause of the whole process, which looks
   * like a collection if it falls into one.
   */
  private static final int MOST_ROUNDS_AT_ONCE = 4;

  /** On a busy machine, some of the rest goes to stopping and waking the threads. */
  private static final double COLLECTING_SHARE_OF_TIME = 0.8;

  private static final double LITTLE_SHARE_OF_HEAP = 0.1;

  /** A round in which next to nothing runs or is allocated counts twice. */
  private static final double HOPELESS_SHARE = 0.02;

  /** A collector cannot fill all of it, since it keeps its survivor spaces empty. */
  private static final double FULL_SHARE_OF_HEAP = 0.85;

  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Runtime runtime = Runtime.getRuntime();
  private final FileOutputStream log = new FileOutputStream(FileDescriptor.err);
  private final byte[] lastWords =
      "stowage node: the heap stays full, and collecting garbage takes most of the time; exiting\n"
          .getBytes(UTF_8);
  private final long roundNanos;
  private final long heapBytes;
  private volatile boolean sawRoom;
  private long stuckNanos;

  FullHeapWatchdog(Duration round, long heapBytes) {
    this.roundNanos = round.toNanos();
    this.heapBytes = heapBytes;
  }

  /** Watches until the process ends. */
  static void start() {
    start(ROUND);
  }

  static void start(Duration round) {
    var watchdog = new FullHeapWatchdog(round, Runtime.getRuntime().maxMemory());
    // This loads all that it will need. Shutdown hooks use the class that halts.
    watchdog.lookForRoom();
    var _ = watchdog.isStuckAfterWaiting(0);
    var _ = watchdog.runtime.removeShutdownHook(Thread.currentThread());
    Thread.ofPlatform().name("heap-watchdog").daemon().start(watchdog::watch);
    Thread.ofPlatform().name("heap-watchdog-gauge").daemon().start(watchdog::keepLookingForRoom);
  }

  private void watch() {
    while (true) {
      if (isStuckAfterWaiting(roundNanos)) {
        halt();
      }
    }
  }

  /** This needs its own thread: it takes the heap's lock, which endless collections may keep. */
  private void keepLookingForRoom() {
    while (true) {
      LockSupport.parkNanos(roundNanos / 4);
      lookForRoom();
    }
  }

  private void lookForRoom() {
    noteUsed(runtime.totalMemory() - runtime.freeMemory());
  }

  void noteUsed(long bytes) {
    if (bytes < FULL_SHARE_OF_HEAP * heapBytes) {
      sawRoom = true;
    }
  }

  private boolean isStuckAfterWaiting(long nanos) {
    long allocated = threads.getTotalThreadAllocatedBytes();
    long collecting = collectingNanos();
    long start = System.nanoTime();
    LockSupport.parkNanos(nanos);
    return isStuckAfterRound(
        System.nanoTime() - start,
        collectingNanos() - collecting,
        threads.getTotalThreadAllocatedBytes() - allocated);
  }

  boolean isStuckAfterRound(long nanos, long collectingNanos, long allocatedBytes) {
    boolean stuck =
        !sawRoom
            && collectingNanos >= COLLECTING_SHARE_OF_TIME * nanos
            && allocatedBytes < LITTLE_SHARE_OF_HEAP * heapBytes;
    boolean hopeless =
        nanos - collectingNanos < HOPELESS_SHARE * nanos
            && allocatedBytes < HOPELESS_SHARE * heapBytes;
    long counted =
        Math.min(stuck && hopeless ? 2 * nanos : nanos, MOST_ROUNDS_AT_ONCE * roundNanos);
    stuckNanos = Math.max(0, stuckNanos + (stuck ? counted : -counted));
    sawRoom = false;
    return stuckNanos >= ROUNDS * roundNanos;
  }

  private long collectingNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return millis * 1_000_000;
  }

  private void halt() {
    try {
      log.write(lastWords);
    } catch (IOException _) {
      // The disk may be full too.
    } finally {
      runtime.halt(1);
    }
  }
}
