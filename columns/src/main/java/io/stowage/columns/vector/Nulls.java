package io.stowage.columns.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Operations on a vector's NULL flags, where no array means no NULLs. */
public final class Nulls {
  private Nulls() {}

  public static boolean[] all(int size) {
    boolean[] nulls = new boolean[size];
    Arrays.fill(nulls, true);
    return nulls;
  }

  /** The flags, or nothing if none is set. */
  public static boolean @Nullable [] ifAny(boolean @Nullable [] nulls, int size) {
    if (nulls != null) {
      for (int i = 0; i < size; i++) {
        if (nulls[i]) {
          return nulls;
        }
      }
    }
    return null;
  }

  /** NULL where either is. The result may be one of the arguments. */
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
    int count = 0;
    if (nulls != null) {
      for (int i = 0; i < size; i++) {
        count += nulls[i] ? 1 : 0;
      }
    }
    return count;
  }

  static int count(boolean @Nullable [] nulls, int[] rows) {
    int count = 0;
    if (nulls != null) {
      for (int row : rows) {
        count += nulls[row] ? 1 : 0;
      }
    }
    return count;
  }

  static boolean @Nullable [] gather(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return null;
    }
    boolean[] gathered = new boolean[count];
    for (int i = 0; i < count; i++) {
      gathered[i] = nulls[rows[i]];
    }
    return ifAny(gathered, count);
  }

  static boolean @Nullable [] slice(boolean @Nullable [] nulls, int from, int to) {
    return nulls == null ? null : ifAny(Arrays.copyOfRange(nulls, from, to), to - from);
  }

  static boolean @Nullable [] repeat(boolean isNull, int count) {
    return isNull ? all(count) : null;
  }
}
