package io.stowage.protocol.link;

/**
 * What one coordinator believes of a worker's latest process. Whether that is dead is decided by
 * all coordinators together, and recorded in the catalog.
 *
 * @param silent whether its heartbeat is overdue. It keeps its task outputs and its places.
 * @param cordon the last that it has announced. This outlasts the process, until the next one has
 *     registered, and so tells a planned stop from a crash.
 * @param avoided whether jobs have lately failed to use it, although it is heard
 */
public record WorkerHealth(
    boolean silent, CordonState.Kind cordon, boolean avoided, WorkerSpeed speed) {
  public static final WorkerHealth QUICK =
      new WorkerHealth(false, CordonState.Kind.NONE, false, WorkerSpeed.TYPICAL);

  public boolean isCordoned() {
    return cordon != CordonState.Kind.NONE;
  }

  /** Whether nothing should wait for this worker where another could do. */
  public boolean isLagging() {
    return silent || avoided || speed.isSlow();
  }
}
