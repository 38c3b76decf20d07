package io.stowage.catalog.rejoin;

/**
 * Divides Raft terms into epochs of 2^32 terms, more than can ever be used up. The first term of an
 * epoch is called its <em>fence</em>. No leader is elected in that term.
 */
public final class RaftTermEpochs {
  private static final int TERM_BITS = 32;

  private RaftTermEpochs() {}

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
