package io.stowage.worker.transfer;

import io.stowage.columns.codec.CodingLevel;
import java.util.function.DoubleSupplier;

/**
 * Says whether a worker should spend processor time to save bytes. Exchanges, table files and
 * copies all decide by it.
 *
 * <p>Harder coding makes the cores busier, which makes the next choice lighter. So a worker on a
 * full link settles at the hardest coding that still leaves its cores some slack.
 */
public final class LinkPressure {
  private static final double MOSTLY_IDLE = 0.55;
  private static final double PARTLY_IDLE = 0.8;

  private final TransferScheduler transfers;
  private final DoubleSupplier busyShare;

  /** {@code busyShare} gives the share of the cores that have recently been computing. */
  public LinkPressure(TransferScheduler transfers, DoubleSupplier busyShare) {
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

  public boolean coresAreIdle() {
    return busyShare.getAsDouble() < PARTLY_IDLE;
  }

  /** The level for files that this worker writes and copies. */
  public CodingLevel codingLevel() {
    return isLimit() ? affordableLevel() : CodingLevel.STANDARD;
  }

  private CodingLevel affordableLevel() {
    if (busyShare.getAsDouble() < MOSTLY_IDLE) {
      return CodingLevel.PREDICTED;
    }
    return coresAreIdle() ? CodingLevel.ENTROPY : CodingLevel.STANDARD;
  }
}
