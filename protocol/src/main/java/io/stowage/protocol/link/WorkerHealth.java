package io.stowage.protocol.link;

/**
 * What one coordinator believes of a worker's latest process. Whether that is dead is decided by
 * all coordinators together, and recorded in the catalog.
 *
 * @param silent whether its heartbeat is overdue. It keeps its task outputs and its places.
 * @param cordon the last that it has announced. This outlasts the process, until the next one has
 *     registered, and so tells a planned stop from a crash.
 */
public record WorkerHealth(boolean silent, CordonState.Kind cordon) {
  public static final WorkerHealth RESPONSIVE = new WorkerHealth(false, CordonState.Kind.NONE);

  public boolean isCordoned() {
    return cordon != CordonState.Kind.NONE;
  }

  /** The word that users see. */
  public String label() {
    return switch (cordon) {
      case NONE -> silent ? "silent" : "responsive";
      case CORDONED -> silent ? "silent" : "cordoned";
      case STOPPING -> "stopping";
    };
  }
}
