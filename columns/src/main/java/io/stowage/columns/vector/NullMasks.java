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

  /** The compiler may make a branch of a comparison, which would be mispredicted. */
  private static final boolean[] OF_BIT = {false, true};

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
    return below(1, numbers, size, arena);
  }

  /** Flags that are set where a number is negative. Null if none is. */
  public static boolean @Nullable [] atNegatives(int[] numbers, int size, VectorArena arena) {
    return below(0, numbers, size, arena);
  }

  private static boolean @Nullable [] below(int limit, int[] numbers, int size, VectorArena arena) {
    if (CodeRange.of(numbers, size).least() >= limit) {
      return null;
    }
    boolean[] nulls = arena.flags(size);
    for (int i = 0; i < size; i++) {
      nulls[i] = OF_BIT[(numbers[i] - limit) >>> 31];
    }
    return nulls;
  }

  /** 1 for each row that is not NULL, and otherwise 0. */
  public static int[] present(boolean[] nulls, int size, VectorArena arena) {
    int[] present = arena.ints(size);
    for (int i = 0; i < size; i++) {
      present[i] = 1 - (nulls[i] ? 1 : 0);
    }
    return present;
  }

  /** The numbers with 0 at each NULL. The result may be the argument. */
  public static int[] zeroAt(
      boolean @Nullable [] nulls, int[] numbers, int size, VectorArena arena) {
    if (nulls == null) {
      return numbers;
    }
    int[] masked = arena.ints(size);
    for (int i = 0; i < size; i++) {
      masked[i] = numbers[i] & ((nulls[i] ? 1 : 0) - 1);
    }
    return masked;
  }

  /** The flags of {@code a} where a number is 1, and those of {@code b} where it is 0. */
  public static boolean @Nullable [] choose(
      int[] first, boolean @Nullable [] a, boolean @Nullable [] b, int size, VectorArena arena) {
    boolean[] second = a == null && b == null ? null : atZeros(first, size, arena);
    if (second == null) {
      return a;
    }
    if (a != null || !areShared(b)) {
      boolean[] x = a != null ? a : none(size);
      boolean[] y = b != null ? b : none(size);
      for (int i = 0; i < size; i++) {
        second[i] &= x[i] ^ y[i];
        second[i] ^= x[i];
      }
    }
    return ifAny(second, size);
  }

  private static boolean[] none(int size) {
    return size <= SHARED_ROWS ? NONE : new boolean[size];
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
    return either(a, b, size, VectorArena.HEAP);
  }

  /** Likewise, with an array of an arena if a new one is needed. */
  public static boolean @Nullable [] either(
      boolean @Nullable [] a, boolean @Nullable [] b, int size, VectorArena arena) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    if (areShared(a) || areShared(b)) {
      return ALL;
    }
    boolean[] either = arena.flags(size);
    System.arraycopy(a, 0, either, 0, size);
    for (int i = 0; i < size; i++) {
      either[i] |= b[i];
    }
    return either;
  }

  static int count(boolean @Nullable [] nulls, int size) {
    if (nulls == null || areShared(nulls)) {
      return nulls == null ? 0 : size;
    }
    // The compiler leaves this loop to the scalar units, where four flags at once shorten the
    // chain.
    int count = 0;
    int whole = size & -4;
    for (int i = 0; i < whole; i += 4) {
      count +=
          ((nulls[i] ? 1 : 0) + (nulls[i + 1] ? 1 : 0))
              + ((nulls[i + 2] ? 1 : 0) + (nulls[i + 3] ? 1 : 0));
    }
    for (int i = whole; i < size; i++) {
      count += nulls[i] ? 1 : 0;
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
  static boolean @Nullable [] concat(List<? extends Vector> parts, int size, VectorArena arena) {
    boolean[] nulls = null;
    int at = 0;
    for (Vector part : parts) {
      boolean[] own = part.nulls();
      if (own != null) {
        if (nulls == null) {
          nulls = arena.flags(size);
          Arrays.fill(nulls, 0, size, false);
        }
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
