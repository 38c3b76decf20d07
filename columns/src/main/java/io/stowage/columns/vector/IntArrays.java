package io.stowage.columns.vector;

/** Loops over the first elements of arrays of codes, row numbers, or zeros and ones. */
public final class IntArrays {
  private IntArrays() {}

  /** The greatest of the numbers, or zero if that is greater. */
  public static int max(int[] numbers, int size) {
    int most = 0;
    for (int i = 0; i < size; i++) {
      most = Math.max(most, numbers[i]);
    }
    return most;
  }

  /** A copy with zero in place of each negative number. */
  public static int[] atLeastZero(int[] numbers, int size, VectorArena arena) {
    int[] raised = arena.ints(size);
    for (int i = 0; i < size; i++) {
      raised[i] = Math.max(numbers[i], 0);
    }
    return raised;
  }

  /** {@code first + factor * number} for each number, wrapping around. */
  public static int[] linear(int first, int factor, int[] numbers, int size, VectorArena arena) {
    int[] results = arena.ints(size);
    for (int i = 0; i < size; i++) {
      results[i] = first + factor * numbers[i];
    }
    return results;
  }

  /** Writes the positions of the ones among zeros and ones, and returns their number. */
  public static int positionsOfOnes(int[] bits, int size, int[] positions) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      positions[count] = i;
      count += bits[i];
    }
    return count;
  }

  /** Writes {@code first} plus the sum of the numbers up to each, from {@code at} on. */
  public static void runningTotals(int first, int[] numbers, int size, int[] totals, int at) {
    int total = first;
    for (int i = 0; i < size; i++) {
      total += numbers[i];
      totals[at + i] = total;
    }
  }

  public static int[] lowHalves(long[] numbers, int size, VectorArena arena) {
    int[] halves = arena.ints(size);
    for (int i = 0; i < size; i++) {
      halves[i] = (int) numbers[i];
    }
    return halves;
  }
}
