package io.stowage.worker.thread;

/**
 * How the kernel divides a full core between a worker's threads. Each step gets about a third of
 * the one before, so none starves, and a thread that holds a lock still gets to release it.
 *
 * <p>Without privileges a thread can never rise again, and the threads that it starts inherit its
 * priority. So only those of a {@link PriorityThreadPool} are lowered.
 */
public enum ThreadPriority {
  /** Heartbeats, calls, fetches and copies, for which other machines wait. */
  SERVING(0),
  SHORT_WORK(5),
  LONG_WORK(10);

  private static final ThreadLocal<ThreadPriority> CURRENT = ThreadLocal.withInitial(() -> SERVING);

  final int niceness;

  ThreadPriority(int niceness) {
    this.niceness = niceness;
  }

  public static ThreadPriority current() {
    return CURRENT.get();
  }

  /** Lowers this thread, unless it is as low already. */
  public void lowerThisThread() {
    if (compareTo(current()) > 0) {
      CURRENT.set(this);
      ProcessPriorities.applyToThisThread(this);
    }
  }
}
