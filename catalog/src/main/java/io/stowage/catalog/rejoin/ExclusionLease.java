package io.stowage.catalog.rejoin;

/**
 * An exclusion, and when its member last renewed it. Unless it is {@linkplain
 * MemberExclusion#lasting lasting}, it binds that member for 20 seconds from then, and helps only
 * an incarnation that begins within them.
 *
 * <p>That time is measured twice, and either measure is enough for safety: by the wall clock of the
 * member's machine, which may jump, and by the monotonic clocks of member and witness, which may
 * stand still with a suspended machine.
 *
 * @param witnessUptime what the witness had said of its uptime before this was sent, or 0. So a
 *     message that is held up does not prolong the lease.
 * @param sentAt by the member's wall clock
 */
public record ExclusionLease(MemberExclusion exclusion, long witnessUptime, long sentAt) {
  private static final long MILLIS = 20_000;

  /** Two clocks' rates may differ by one part in so many. */
  private static final long DRIFT = 50;

  /** Whether a member that last renewed its lease at the given time is free of it. */
  static boolean hasRunOut(IncarnationTime renewed, IncarnationTime now) {
    return Math.min(now.uptime() - renewed.uptime(), Math.abs(now.wall() - renewed.wall()))
        > MILLIS + MILLIS / DRIFT;
  }

  /**
   * Whether the member was still bound when its new incarnation began. Its earlier ones have then
   * kept the exclusion to their end, however long the new one takes to load its log and ask.
   *
   * @param beganAt by the wall clock
   * @param uptime the new incarnation's, at some time before the witness answered
   * @param witnessUptimeNow in that answer
   */
  boolean heldAt(long beganAt, long uptime, long witnessUptimeNow) {
    return exclusion.lasting()
        || (Math.abs(beganAt - sentAt) < MILLIS
            && witnessUptimeNow - witnessUptime - (uptime - uptime / DRIFT) < MILLIS);
  }
}
