package io.stowage.protocol.link;

/**
 * What a worker has measured of its own speed. Only a coordinator can judge these figures, since
 * they mean something only beside those of the other workers.
 *
 * @param wantedSeconds for how long its tasks have wanted a processor since the last heartbeat, not
 *     counting their waits for a turn, a disk or a link
 * @param obtainedSeconds the processor time that they, or the worker's other threads, got meanwhile
 * @param referenceSeconds the processor time of a fixed piece of work, or zero if it is not known
 * @param wakeSeconds how long a thread has lately waited to run once it was due, as a call would
 * @param roundTripSeconds how long its heartbeats have lately waited for their first answer
 * @param diskSeconds how long its slowest disk has lately taken for a sync, a write or a read, not
 *     counting the queue
 */
public record WorkerPace(
    double wantedSeconds,
    double obtainedSeconds,
    double referenceSeconds,
    double wakeSeconds,
    double roundTripSeconds,
    Processors processors,
    double diskSeconds) {
  public static final WorkerPace UNKNOWN = new WorkerPace(0, 0, 0, 0, 0);

  /**
   * The processors that a worker may run on.
   *
   * @param id equal for workers that share them, and zero if that is not known
   * @param usedShare how much of them its process has used since the last heartbeat, from 0 to 1
   */
  public record Processors(long id, double usedShare) {
    public static final Processors UNKNOWN = new Processors(0, 0);
  }

  /** The pace of a worker that shares its processors with no other. */
  public WorkerPace(
      double wantedSeconds,
      double obtainedSeconds,
      double referenceSeconds,
      double wakeSeconds,
      double roundTripSeconds) {
    this(
        wantedSeconds,
        obtainedSeconds,
        referenceSeconds,
        wakeSeconds,
        roundTripSeconds,
        Processors.UNKNOWN);
  }

  /** The pace of a worker whose disks have not been measured. */
  public WorkerPace(
      double wantedSeconds,
      double obtainedSeconds,
      double referenceSeconds,
      double wakeSeconds,
      double roundTripSeconds,
      Processors processors) {
    this(
        wantedSeconds,
        obtainedSeconds,
        referenceSeconds,
        wakeSeconds,
        roundTripSeconds,
        processors,
        0);
  }

  public WorkerPace withDiskSeconds(double seconds) {
    return new WorkerPace(
        wantedSeconds,
        obtainedSeconds,
        referenceSeconds,
        wakeSeconds,
        roundTripSeconds,
        processors,
        seconds);
  }
}
