package io.stowage.columns.vector;

/** The least and the greatest of some codes. */
public record CodeRange(int least, int most) {
  /** Measures at least one code. The compiler vectorizes only this plainest form of the loop. */
  public static CodeRange of(int[] codes, int count) {
    int least = Integer.MAX_VALUE;
    int most = Integer.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, codes[i]);
      most = Math.max(most, codes[i]);
    }
    return new CodeRange(least, most);
  }

  /** The bits that a distance from the least code needs. */
  public int width() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(most - least);
  }
}
