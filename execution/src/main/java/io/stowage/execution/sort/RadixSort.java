package io.stowage.execution.sort;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts words that are not negative, most significant digit first. Each pass takes about as many
 * buckets as it has words, so two or three passes leave every word near its place, however wide the
 * words are; one insertion sort finishes.
 */
public final class RadixSort {
  private static final int SMALL = 24;
  private static final int MAX_DIGIT_BITS = 11;

  /** Bucket ends for each level of the recursion, which takes at least one bit a level. */
  private final int[] @Nullable [] endsByLevel = new int[Long.SIZE][];

  /**
   * Sorts a range by its bits from {@code lowBit} up to {@code highBit}. The higher bits must be
   * equal, and the lower ones must already ascend.
   */
  public void sort(long[] words, long[] scratch, int from, int to, int lowBit, int highBit) {
    if (to - from > SMALL) {
      if (ascends(words, from, to)) {
        return;
      }
      distribute(words, scratch, from, to, lowBit, highBit, 0);
    }
    insertionSort(words, from, to);
  }

  private void distribute(
      long[] words, long[] scratch, int from, int to, int lowBit, int highBit, int level) {
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    int bits = Math.min(Math.min(sizeBits, MAX_DIGIT_BITS), highBit - lowBit);
    int shift = highBit - bits;
    int mask = (1 << bits) - 1;
    int[] ends = clearedEnds(level, mask + 1);
    for (int i = from; i < to; i++) {
      ends[(int) (words[i] >>> shift) & mask]++;
    }
    int largest = 0;
    for (int bucket = 0, start = from; bucket <= mask; bucket++) {
      int size = ends[bucket];
      largest = Math.max(largest, size);
      ends[bucket] = start;
      start += size;
    }
    for (int i = from; i < to; i++) {
      long word = words[i];
      scratch[ends[(int) (word >>> shift) & mask]++] = word;
    }
    System.arraycopy(scratch, from, words, from, to - from);
    if (shift == lowBit || largest <= SMALL) {
      return;
    }
    for (int bucket = 0, start = from; bucket <= mask; start = ends[bucket++]) {
      if (ends[bucket] - start > SMALL) {
        distribute(words, scratch, start, ends[bucket], lowBit, shift, level + 1);
      }
    }
  }

  private int[] clearedEnds(int level, int buckets) {
    int[] ends = endsByLevel[level];
    if (ends == null || ends.length < buckets) {
      ends = new int[buckets];
      endsByLevel[level] = ends;
    } else {
      Arrays.fill(ends, 0, buckets, 0);
    }
    return ends;
  }

  private static boolean ascends(long[] words, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (words[i - 1] > words[i]) {
        return false;
      }
    }
    return true;
  }

  private static void insertionSort(long[] words, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long word = words[i];
      int at = i;
      for (; at > from && words[at - 1] > word; at--) {
        words[at] = words[at - 1];
      }
      words[at] = word;
    }
  }
}
