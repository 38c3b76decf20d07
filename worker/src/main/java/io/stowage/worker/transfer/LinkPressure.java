package io.stowage.worker.transfer;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.protocol.link.LinkState;
import io.stowage.worker.scheduler.DecayingAverage;
import java.time.Duration;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Says whether a worker should spend processor time to save bytes. Exchanges, table files and
 * copies all decide by it.
 *
 * <p>Harder coding makes the cores busier, which makes the next choice lighter. So a worker on a
 * full link settles at the hardest coding that still leaves its cores some slack. The cores are
 * judged over ten seconds, as the link is, since a link's queue outlasts a burst of tasks.
 */
public final class LinkPressure {
  private static final double MOSTLY_IDLE = 0.55;
  private static final double PARTLY_IDLE = 0.8;
  private static final double MOSTLY_WAITING = 0.5;

  private final TransferScheduler transfers;
  private final DoubleSupplier busyShare;
  private final DoubleSupplier diskWaitShare;
  private final DoubleSupplier machineLoad;
  private final int cores;
  private final CodingTurns turns;
  private final DecayingAverage codingShare =
      new DecayingAverage(Duration.ofSeconds(10), System.nanoTime());
  private int coders;

  /**
   * The shares are of the cores: those that recently ran tasks, whose tasks waited for a disk, and
   * that anything on the machine used.
   */
  public LinkPressure(
      TransferScheduler transfers,
      DoubleSupplier busyShare,
      DoubleSupplier diskWaitShare,
      DoubleSupplier machineLoad,
      int cores) {
    this.machineLoad = machineLoad;
    this.diskWaitShare = diskWaitShare;
    this.cores = cores;
    this.turns = new CodingTurns(cores);
    this.transfers = transfers;
    this.busyShare = busyShare;
  }

  /** Whether the link is slow, and transfers have recently waited for it. */
  public boolean isLimit() {
    return transfers.compressionPays();
  }

  /** About what the link carries away from this worker. It holds only while {@link #isLimit}. */
  public double bytesPerSecond() {
    return transfers.uploadBytesPerSecond();
  }

  public boolean coresAreMostlyIdle() {
    return usedShare() < MOSTLY_IDLE;
  }

  public boolean coresAreIdle() {
    return usedShare() < PARTLY_IDLE;
  }

  /** The level for files that this worker writes and copies. */
  public CodingLevel codingLevel() {
    return bytesAreScarce() ? affordableLevel() : CodingLevel.STANDARD;
  }

  /** Whether the link or a disk is the limit. */
  public boolean bytesAreScarce() {
    return isLimit() || (diskWaitShare.getAsDouble() > MOSTLY_WAITING && coresAreIdle());
  }

  /** The level for rows that go to a worker whose link is in this state; empty if both are free. */
  public Optional<CodingLevel> levelFor(LinkState reader) {
    return reader == LinkState.LIMIT || isLimit()
        ? Optional.of(affordableLevel())
        : Optional.empty();
  }

  public CodingTurns turns() {
    return turns;
  }

  /** Encodes outside any task, and counts that as the use of a core. */
  public <T> T coding(Supplier<T> work) {
    countCoders(1);
    try {
      return work.get();
    } finally {
      countCoders(-1);
    }
  }

  /** Returns the share of the cores that coding has recently used. */
  private synchronized double countCoders(int more) {
    double share = codingShare.advance(System.nanoTime(), (double) coders / cores);
    coders += more;
    return share;
  }

  private double usedShare() {
    return Math.max(busyShare.getAsDouble() + countCoders(0), machineLoad.getAsDouble());
  }

  private CodingLevel affordableLevel() {
    if (coresAreMostlyIdle()) {
      return CodingLevel.PREDICTED;
    }
    return coresAreIdle() ? CodingLevel.ENTROPY : CodingLevel.STANDARD;
  }
}
