package io.stowage.protocol.link;

import java.util.Optional;

/**
 * How quick a worker is beside the others.
 *
 * @param relative positive, and 1 for the cluster's typical worker
 * @param slowness present if nothing should wait for the worker where another could do
 */
public record WorkerSpeed(double relative, Optional<Cause> slowness) {
  public static final WorkerSpeed TYPICAL = new WorkerSpeed(1, Optional.empty());

  /** What holds a slow worker back most. */
  public enum Cause {
    CONTENTION("its tasks wait for the processor"),
    PROCESSOR("its processor is slow"),
    STALLS("its process often stalls"),
    NETWORK("its calls are slow"),
    DISK("a disk is slow");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    public String description() {
      return description;
    }
  }

  public boolean isSlow() {
    return slowness.isPresent();
  }
}
