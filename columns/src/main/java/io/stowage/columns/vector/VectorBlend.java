package io.stowage.columns.vector;

import java.util.Arrays;
import java.util.List;

/** Takes each row from one of two vectors, without a branch. */
public final class VectorBlend {
  private VectorBlend() {}

  /** The rows of {@code a} where {@code first} is 1, and those of {@code b} where it is 0. */
  public static Vector choose(int[] first, Vector a, Vector b, VectorArena arena) {
    int size = a.size();
    if (Arrays.equals(first, 0, size - 1, first, 1, size)) {
      return first[0] == 1 ? a : b;
    }
    if (a instanceof LongVector x && b instanceof LongVector y) {
      return wholes(first, x, y, arena);
    }
    if (a instanceof NumericVector x
        && b instanceof NumericVector y
        && x.isAligned()
        && y.isAligned()) {
      int scale =
          Math.max(x.isAllNull() ? 0 : x.greatestScale(), y.isAllNull() ? 0 : y.greatestScale());
      LongVector left = x.alignedAt(scale);
      LongVector right = y.alignedAt(scale);
      if (left != null && right != null) {
        LongVector values = wholes(first, left, right, arena);
        return x.showsOnly(scale) && y.showsOnly(scale)
            ? NumericVector.of(values, scale)
            : NumericVector.ofAligned(
                values, scale, scales(first, x.isAllNull() ? y : x, y.isAllNull() ? x : y));
      }
    }
    int[] positions = arena.ints(size);
    IntArrays.countFrom(0, size, positions);
    for (int i = 0; i < size; i++) {
      positions[i] += size & (first[i] - 1);
    }
    return Vector.concat(List.of(a, b), arena).gather(positions, size, arena);
  }

  private static LongVector wholes(int[] first, LongVector a, LongVector b, VectorArena arena) {
    int size = a.size();
    boolean[] nulls = NullMasks.choose(first, a.nulls(), b.nulls(), size, arena);
    if (a.isAllNull() || b.isAllNull()) {
      return (a.isAllNull() ? b : a).withNulls(nulls);
    }
    CodeFrame frame = CodeFrame.covering(List.of(a, b));
    if (frame != null) {
      int[] codes = arena.ints(size);
      int[] others = arena.ints(size);
      frame.recode(a, codes, 0);
      frame.recode(b, others, 0);
      for (int i = 0; i < size; i++) {
        codes[i] ^= (codes[i] ^ others[i]) & (first[i] - 1);
      }
      return frame.vector(codes, nulls, size, arena);
    }
    long[] x = a.drawingFrom(arena).values();
    long[] y = b.drawingFrom(arena).values();
    long[] values = arena.longs(size);
    for (int i = 0; i < size; i++) {
      values[i] = x[i] ^ ((x[i] ^ y[i]) & (first[i] - 1L));
    }
    return LongVector.bounded(
        values, Math.min(a.min(), b.min()), Math.max(a.max(), b.max()), nulls, size, arena);
  }

  private static byte[] scales(int[] first, NumericVector a, NumericVector b) {
    byte[] x = a.scaleOfEachRow();
    byte[] y = b.scaleOfEachRow();
    byte[] scales = new byte[a.size()];
    // A loop runs on the vector units only if all its arrays have one width.
    for (int i = 0; i < scales.length; i++) {
      scales[i] = (byte) first[i];
    }
    for (int i = 0; i < scales.length; i++) {
      scales[i] = (byte) (x[i] ^ ((x[i] ^ y[i]) & (scales[i] - 1)));
    }
    return scales;
  }
}
