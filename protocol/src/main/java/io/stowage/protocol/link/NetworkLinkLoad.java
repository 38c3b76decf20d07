package io.stowage.protocol.link;

/**
 * How busy a worker's network link is.
 *
 * @param pressure the share of the last ten seconds or so in which exchanges or urgent copies were
 *     waiting for the link
 * @param isSlow whether its latest transfers spent long on the wire. That holds until others are
 *     quick, even if nothing waits meanwhile.
 */
public record NetworkLinkLoad(double pressure, boolean isSlow) {
  public static final NetworkLinkLoad IDLE = new NetworkLinkLoad(0);

  private static final double BUSY = 0.1;
  private static final double SATURATED = 0.35;
  private static final double WITHOUT_GAPS = 0.85;

  /** An idle second takes a tenth off the pressure. */
  private static final double LEFT_AFTER_IDLING = 0.92;

  public NetworkLinkLoad(double pressure) {
    this(pressure, false);
  }

  /** Whether delays may well be the link's fault, so that sending anything twice would not help. */
  public boolean isBusy() {
    return pressure > BUSY;
  }

  /** Whether a writer should leave the copies that can wait to repair. */
  public boolean isSaturated() {
    return pressure > SATURATED;
  }

  /** Whether it is so seldom free that a copy which used only those moments would hardly move. */
  public boolean hasNoGaps() {
    return pressure > WITHOUT_GAPS;
  }

  /** Whether hardly anything has waited for the link since the heartbeat before. */
  public boolean wasIdleSince(NetworkLinkLoad earlier) {
    return pressure < earlier.pressure * LEFT_AFTER_IDLING;
  }
}
