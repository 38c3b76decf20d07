package io.stowage.catalog.rejoin;

import java.time.Duration;
import java.time.Instant;

/**
 * Divides Raft terms into epochs of 2^32 terms, more than can ever be used up. The first term of an
 * epoch is called its <em>fence</em>. No leader is elected in that term.
 */
public final class RaftTermEpochs {
  private static final int TERM_BITS = 32;

  private static final Instant FIRST_SECOND = Instant.parse("2020-01-01T00:00:00Z");

  /** A clock that is far ahead must leave room for later epochs. */
  private static final long LAST_SECOND = 3L << 29;

  private RaftTermEpochs() {}

  public static long fence(long epoch) {
    return epoch << TERM_BITS;
  }

  public static long of(long term) {
    return term >>> TERM_BITS;
  }

  /**
   * An epoch that no earlier log has reached, for a restored catalog to go on from. Only the clock
   * can give one, and members begin far fewer than one epoch a second.
   */
  public static long beyondAllBefore(Instant now) {
    return Math.clamp(Duration.between(FIRST_SECOND, now).toSeconds(), 0, LAST_SECOND);
  }

  public static boolean isFence(long term) {
    return term == fence(of(term));
  }
}
