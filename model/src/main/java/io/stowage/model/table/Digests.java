package io.stowage.model.table;

/**
 * 64-bit digests of numbers, which tell whether two nodes know the same. The catalog's snapshots
 * store sums of them, so the function must not change.
 */
public final class Digests {
  private Digests() {}

  /** The digest of a sequence, from that of all but its last number. The empty one has 0. */
  public static long extend(long digest, long number) {
    return scrambled(digest + scrambled(number));
  }

  private static long scrambled(long number) {
    long bits = (number + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 32)) * 0xD6E8FEB86659FD93L;
    return bits ^ (bits >>> 32);
  }
}
