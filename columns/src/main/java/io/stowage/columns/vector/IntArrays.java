package io.stowage.columns.vector;

import java.util.Arrays;

/** Loops over the first elements of arrays of codes, row numbers, or zeros and ones. */
public final class IntArrays {
  private static final int BLOCK = 128;

  private IntArrays() {}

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
    if (size >= BLOCK && positions.length >= size + Byte.SIZE) {
      RowBitmap ones = RowBitmap.within(bits, size, 1, 0);
      int count = ones.count();
      if (count == size) {
        countFrom(0, size, positions);
        return size;
      }
      if (count <= size / 2) {
        return ones.list(positions);
      }
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      positions[count] = i;
      count += bits[i];
    }
    return count;
  }

  /** The position of the last one among zeros and ones, or -1. */
  public static int lastOne(int[] bits, int size) {
    int last = size - 1;
    while (last >= BLOCK
        && bits[last] == 0
        && Arrays.equals(bits, last - BLOCK, last, bits, last - BLOCK + 1, last + 1)) {
      last -= BLOCK;
    }
    while (last >= 0 && bits[last] == 0) {
      last--;
    }
    return last;
  }

  /** Writes so many consecutive numbers. */
  public static void countFrom(int first, int count, int[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = i;
    }
    for (int i = 0, end = first == 0 ? 0 : count; i < end; i++) {
      numbers[i] += first;
    }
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
