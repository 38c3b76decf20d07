package io.stowage.columns.vector;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on a vector's NULL flags. A missing array means that there are no NULLs. */
public final class NullMasks {
  /** Vectors of only NULLs share their arrays, up to this size. */
  static final int SHARED_ROWS = 2 * Batch.TARGET_ROWS;

  private static final boolean[] NONE = new boolean[SHARED_ROWS];
  private static final boolean[] ALL = filled(SHARED_ROWS);

  private NullMasks() {}

  /** Returns at least {@code size} flags that are all set. The caller must not change them. */
  public static boolean[] all(int size) {
    return size <= SHARED_ROWS ? ALL : filled(size);
  }

  /** Returns the flags, or null if none is set. */
  public static boolean @Nullable [] ifAny(boolean @Nullable [] nulls, int size) {
    return nulls == null || matches(nulls, size, NONE) ? null : nulls;
  }

  /** Flags that are set where a number, none of which is negative, is zero. Null if none is. */
  public static boolean @Nullable [] atZeros(int[] numbers, int size, VectorArena arena) {
    int signs = 0;
    for (int i = 0; i < size; i++) {
      signs |= numbers[i] - 1;
    }
    if (signs >= 0) {
      return null;
    }
    boolean[] nulls = arena.flags(size);
    for (int i = 0; i < size; i++) {
      nulls[i] = numbers[i] == 0;
    }
    return nulls;
  }

  public static boolean areAll(boolean[] nulls, int size) {
    return areShared(nulls) || matches(nulls, size, ALL);
  }

  /** Whether these are the flags that {@link #all} hands out. */
  @SuppressWarnings("ReferenceEquality")
  static boolean areShared(boolean @Nullable [] nulls) {
    return nulls == ALL;
  }

  /** Uses the JVM's array comparison, which checks dozens of flags at a time. */
  private static boolean matches(boolean[] nulls, int size, boolean[] uniform) {
    for (int from = 0; from < size; from += uniform.length) {
      int count = Math.min(size - from, uniform.length);
      if (!Arrays.equals(nulls, from, from + count, uniform, 0, count)) {
        return false;
      }
    }
    return true;
  }

  private static boolean[] filled(int size) {
    boolean[] nulls = new boolean[size];
    Arrays.fill(nulls, true);
    return nulls;
  }

  /**
   * Returns flags that are set where either argument's are. The result may be one of the arguments.
   */
  public static boolean @Nullable [] either(
      boolean @Nullable [] a, boolean @Nullable [] b, int size) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    boolean[] either = Arrays.copyOf(a, size);
    for (int i = 0; i < size; i++) {
      either[i] |= b[i];
    }
    return either;
  }

  static int count(boolean @Nullable [] nulls, int size) {
    if (areShared(nulls)) {
      return size;
    }
    int count = 0;
    if (nulls != null) {
      for (int i = 0; i < size; i++) {
        count += nulls[i] ? 1 : 0;
      }
    }
    return count;
  }

  static int count(boolean @Nullable [] nulls, int[] rows, int size) {
    int count = 0;
    if (nulls != null) {
      for (int i = 0; i < size; i++) {
        count += nulls[rows[i]] ? 1 : 0;
      }
    }
    return count;
  }

  static boolean @Nullable [] gather(
      boolean @Nullable [] nulls, int[] rows, int count, VectorArena arena) {
    if (nulls == null) {
      return null;
    }
    return areShared(nulls)
        ? all(count)
        : ifAny(ArrayGathers.gather(nulls, rows, count, arena), count);
  }

  /** The flags of some vectors' rows, in order. */
  static boolean @Nullable [] concat(List<? extends Vector> parts, int size) {
    boolean[] nulls = null;
    int at = 0;
    for (Vector part : parts) {
      boolean[] own = part.nulls();
      if (own != null) {
        nulls = nulls == null ? new boolean[size] : nulls;
        System.arraycopy(own, 0, nulls, at, part.size());
      }
      at += part.size();
    }
    return nulls;
  }

  static boolean @Nullable [] slice(boolean @Nullable [] nulls, int from, int to) {
    if (areShared(nulls)) {
      return ALL;
    }
    return nulls == null ? null : ifAny(Arrays.copyOfRange(nulls, from, to), to - from);
  }

  static boolean @Nullable [] repeat(boolean isNull, int count) {
    return isNull ? all(count) : null;
  }
}
