package io.stowage.columns.vector;

/** Copies the elements at the first {@code count} of some positions into an array of an arena. */
public final class ArrayGathers {
  private ArrayGathers() {}

  public static int[] gather(int[] source, int[] rows, int count, VectorArena arena) {
    int[] gathered = arena.ints(count);
    for (int i = 0; i < count; i++) {
      gathered[i] = source[rows[i]];
    }
    return gathered;
  }

  public static long[] gather(long[] source, int[] rows, int count, VectorArena arena) {
    long[] gathered = arena.longs(count);
    for (int i = 0; i < count; i++) {
      gathered[i] = source[rows[i]];
    }
    return gathered;
  }

  public static double[] gather(double[] source, int[] rows, int count, VectorArena arena) {
    double[] gathered = arena.doubles(count);
    for (int i = 0; i < count; i++) {
      gathered[i] = source[rows[i]];
    }
    return gathered;
  }

  public static boolean[] gather(boolean[] source, int[] rows, int count, VectorArena arena) {
    boolean[] gathered = arena.flags(count);
    for (int i = 0; i < count; i++) {
      gathered[i] = source[rows[i]];
    }
    return gathered;
  }
}
