package io.stowage.worker.thread;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded pool whose work begins at one priority, whoever submits it. Work may lower its
 * thread further, which then ends with it. The JDK's pools cannot do this, since their threads are
 * started by whoever needs one. The threads are never interrupted.
 */
public final class PriorityThreadPool implements Executor, AutoCloseable {
  private static final long IDLE_SECONDS = 60;

  private final Thread.Builder threads;
  private final ThreadPriority priority;
  private final Deque<Handover> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean closed;

  /** Whoever takes one from the idle ones must release it, with work or without. */
  private static final class Handover {
    final Semaphore done = new Semaphore(0);
    @Nullable Runnable work;

    /** Whether there was any. It is forgotten, so that an idle thread keeps none of its memory. */
    boolean runWork() {
      Runnable given = work;
      work = null;
      if (given != null) {
        given.run();
      }
      return given != null;
    }
  }

  /** Its threads have the name, and stacks of so many bytes, or of the usual size for zero. */
  public PriorityThreadPool(String name, ThreadPriority priority, long stackBytes) {
    this.threads = Thread.ofPlatform().name(name).stackSize(stackBytes).daemon();
    this.priority = priority;
  }

  @Override
  public void execute(Runnable work) {
    Handover waiting = idle.pollFirst();
    Handover handover = waiting == null ? new Handover() : waiting;
    handover.work = work;
    if (waiting == null) {
      ProcessPriorities.start(threads, () -> serve(handover));
    } else {
      handover.done.release();
    }
  }

  private void serve(Handover handover) {
    priority.lowerThisThread();
    while (handover.runWork() && ThreadPriority.current() == priority) {
      awaitWork(handover);
    }
  }

  private void awaitWork(Handover handover) {
    idle.addFirst(handover);
    try {
      if (!closed && handover.done.tryAcquire(IDLE_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException _) {
      // It ends, as after a long wait.
    }
    if (!idle.remove(handover)) {
      handover.done.acquireUninterruptibly();
    }
  }

  /** Ends the idle threads. Later work still runs, on threads that end with it. */
  @Override
  public void close() {
    closed = true;
    for (Handover waiting = idle.pollFirst(); waiting != null; waiting = idle.pollFirst()) {
      waiting.done.release();
    }
  }
}
