package io.stowage.columns.compare;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares values that are not NULL, in ascending SQL order. */
public final class ValueComparators {
  private static final VarHandle BIG_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ValueComparators() {}

  /** Compares rows of two vectors of one key type, ignoring whether they are NULL. */
  public static RowComparator between(Vector left, Vector right) {
    return switch (left) {
      case LongVector a when right instanceof LongVector b -> longs(a, b);
      case LongVector _, Int128Vector _ -> wides(left, right);
      case NumericVector a -> NumericOrder.between(a, (NumericVector) right);
      case DoubleVector a -> doubles(a.values(), ((DoubleVector) right).values());
      case TextVector a -> texts(a, (TextVector) right);
    };
  }

  /**
   * Maps a double to a long that compares as the double does in SQL: both zeros are equal, and NaN
   * is greatest.
   */
  public static long rank(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ (bits >> 63 >>> 1);
  }

  public static int compare(long aHigh, long aLow, long bHigh, long bLow) {
    return aHigh != bHigh ? Long.compare(aHigh, bHigh) : Long.compareUnsigned(aLow, bLow);
  }

  /** Compares byte strings. Most differ early, so the first word is tried alone. */
  public static int compare(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    long aHead = head(a, aFrom, aTo);
    long bHead = head(b, bFrom, bTo);
    if (aHead != bHead) {
      return Long.compareUnsigned(aHead, bHead);
    }
    if (aTo - aFrom <= Long.BYTES || bTo - bFrom <= Long.BYTES) {
      return Integer.compare(aTo - aFrom, bTo - bFrom);
    }
    return Integer.signum(
        Arrays.compareUnsigned(a, aFrom + Long.BYTES, aTo, b, bFrom + Long.BYTES, bTo));
  }

  public static boolean equal(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int length = aTo - aFrom;
    if (length != bTo - bFrom) {
      return false;
    }
    if (length <= Long.BYTES) {
      return head(a, aFrom, aTo) == head(b, bFrom, bTo);
    }
    return (long) BIG_ENDIAN.get(a, aFrom) == (long) BIG_ENDIAN.get(b, bFrom)
        && (long) BIG_ENDIAN.get(a, aTo - Long.BYTES) == (long) BIG_ENDIAN.get(b, bTo - Long.BYTES)
        && (length <= 2 * Long.BYTES || Arrays.equals(a, aFrom, aTo, b, bFrom, bTo));
  }

  /** The first eight bytes, most significant first, padded with zeros. */
  public static long head(byte[] bytes, int from, int to) {
    int length = to - from;
    if (from <= bytes.length - Long.BYTES) {
      long word = (long) BIG_ENDIAN.get(bytes, from);
      return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes[from + i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    return word;
  }

  private static RowComparator longs(LongVector left, LongVector right) {
    if (left.codes() != null || right.codes() != null) {
      return (i, j) -> Long.compare(left.get(i), right.get(j));
    }
    long[] a = left.values();
    long[] b = right.values();
    return (i, j) -> Long.compare(a[i], b[j]);
  }

  private static RowComparator doubles(double[] a, double[] b) {
    return (i, j) -> Long.compare(rank(a[i]), rank(b[j]));
  }

  private static RowComparator wides(Vector a, Vector b) {
    return (i, j) -> compare(high(a, i), low(a, i), high(b, j), low(b, j));
  }

  private static RowComparator texts(TextVector a, TextVector b) {
    return (i, j) -> compare(a.bytes(), a.start(i), a.end(i), b.bytes(), b.start(j), b.end(j));
  }

  private static long high(Vector decimals, int row) {
    return decimals instanceof Int128Vector wide ? wide.high()[row] : low(decimals, row) >> 63;
  }

  private static long low(Vector decimals, int row) {
    return decimals instanceof Int128Vector wide
        ? wide.low()[row]
        : ((LongVector) decimals).get(row);
  }
}
