package io.stowage.columns.compare;

/**
 * Comparisons that give 1 or 0 by arithmetic alone. The compiler may make a branch of a conditional
 * expression, and then does not vectorize its loop.
 */
public final class BranchFreeOrder {
  private BranchFreeOrder() {}

  /** The sign of the difference, corrected for overflow. */
  public static long isLess(long a, long b) {
    long difference = a - b;
    return (difference ^ ((a ^ b) & (difference ^ a))) >>> 63;
  }

  /** The borrow of subtracting the number from the limit. */
  public static long isAboveUnsigned(long number, long limit) {
    return ((~limit & number) | ((~limit | number) & (limit - number))) >>> 63;
  }
}
