package io.stowage.catalog.rejoin;

/**
 * An epoch is a block of Raft terms, too long to be used up. Its first term is its fence, in which
 * nobody is elected.
 */
public final class Epochs {
  private static final int TERM_BITS = 32;

  private Epochs() {}

  public static long fence(long epoch) {
    return epoch << TERM_BITS;
  }

  public static long of(long term) {
    return term >>> TERM_BITS;
  }

  public static boolean isFence(long term) {
    return term == fence(of(term));
  }
}
