package io.stowage.execution.sort;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts words that are not negative, in three steps. Passes by the most significant digit make
 * buckets that fit the cache. A bucket is sorted by its next two or three digits, the least
 * significant first, which needs no branch. That leaves nearly every word in its place, however
 * wide the words are, and one insertion sort finishes.
 */
public final class RadixSort {
  private static final int SMALL = 24;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MOST_PASSES = 3;

  /** With this many bits more than it takes to count the words, few of them still tie. */
  private static final int SPARE_BITS = 12;

  private static final int FEWEST_WORDS_FOR_PASSES = 128;
  private static final int WORDS_PER_CACHED_BUCKET_BITS = 11;
  private static final int WORDS_PER_LONG_RUN = 256;
  private static final int CACHED_WORDS = 1 << 16;

  /** Bucket ends for each level of the recursion, which takes at least one bit a level. */
  private final int[] @Nullable [] endsByLevel = new int[Long.SIZE][];

  /**
   * Sorts a range by its bits from {@code lowBit} up to {@code highBit}. The higher bits must be
   * equal, and the lower ones must already ascend.
   */
  public void sort(long[] words, long[] scratch, int from, int to, int lowBit, int highBit) {
    if (to - from > SMALL) {
      int descents = descents(words, from, to, (to - from) / WORDS_PER_LONG_RUN);
      if (descents == 0
          || (descents <= (to - from) / WORDS_PER_LONG_RUN
              && sortsInOnePass(words, scratch, from, to, lowBit, highBit))) {
        return;
      }

      distribute(words, scratch, from, to, lowBit, highBit, 0);
    }
    insertionSort(words, from, to);
  }

  /** Sorts by a few digits, and then each long run of words that tie in them by the rest. */
  private void sortByLeadingBits(
      long[] words, long[] scratch, int from, int to, int lowBit, int highBit, int level) {
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    int widestDigit = Math.min(MAX_DIGIT_BITS, sizeBits - 1);
    int bits =
        highBit - lowBit <= MOST_PASSES * widestDigit ? highBit - lowBit : sizeBits + SPARE_BITS;
    int passes = Math.ceilDiv(bits, widestDigit);
    int shift = highBit - bits;
    sortLeastDigitFirst(words, scratch, from, to, shift, Math.ceilDiv(bits, passes), passes, level);
    for (int start = from; shift > lowBit && start + SMALL < to; start++) {
      long leading = words[start] >>> shift;
      if (words[start + SMALL] >>> shift == leading) {
        int end = start + SMALL;
        while (end < to && words[end] >>> shift == leading) {
          end++;
        }
        distribute(words, scratch, start, end, lowBit, shift, level + 1);
        start = end - 1;
      }
    }
  }

  private void sortLeastDigitFirst(
      long[] words,
      long[] scratch,
      int from,
      int to,
      int lowBit,
      int digitBits,
      int passes,
      int level) {
    int mask = (1 << digitBits) - 1;
    for (int pass = 0; pass < passes; pass++) {
      boolean even = pass % 2 == 0;
      int shift = lowBit + pass * digitBits;
      scatter(
          even ? words : scratch,
          even ? scratch : words,
          from,
          to,
          shift,
          mask,
          clearedEnds(level, mask + 1));
    }
    if (passes % 2 == 1) {
      System.arraycopy(scratch, from, words, from, to - from);
    }
  }

  /** One stable pass. It leaves the end of each bucket, and returns the size of the largest. */
  private static int scatter(
      long[] words, long[] into, int from, int to, int shift, int mask, int[] ends) {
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
      into[ends[(int) (word >>> shift) & mask]++] = word;
    }
    return largest;
  }

  private void distribute(
      long[] words, long[] scratch, int from, int to, int lowBit, int highBit, int level) {
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    if (to - from >= FEWEST_WORDS_FOR_PASSES && to - from <= CACHED_WORDS) {
      sortByLeadingBits(words, scratch, from, to, lowBit, highBit, level);
      return;
    }
    int wanted = to - from > CACHED_WORDS ? sizeBits - WORDS_PER_CACHED_BUCKET_BITS : sizeBits;
    int bits = Math.min(Math.min(wanted, MAX_DIGIT_BITS), highBit - lowBit);
    int shift = highBit - bits;
    int mask = (1 << bits) - 1;
    int[] ends = clearedEnds(level, mask + 1);
    int largest = scatter(words, scratch, from, to, shift, mask, ends);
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

  /** Counts the words that are smaller than the one before, but stops beyond {@code most}. */
  private static int descents(long[] words, int from, int to, int most) {
    int count = 0;
    for (int i = from + 1; i < to; i++) {
      if (words[i - 1] > words[i] && ++count > most) {
        break;
      }
    }
    return count;
  }

  /**
   * Sorted runs often interleave only in their leading bits, as a sensor's readings of several
   * months do.
   */
  private boolean sortsInOnePass(
      long[] words, long[] scratch, int from, int to, int lowBit, int highBit) {
    int bits = Math.min(MAX_DIGIT_BITS, highBit - lowBit);
    scatter(words, scratch, from, to, highBit - bits, (1 << bits) - 1, clearedEnds(0, 1 << bits));
    boolean sorted = descents(scratch, from, to, 0) == 0;
    if (sorted) {
      System.arraycopy(scratch, from, words, from, to - from);
    }
    return sorted;
  }

  private static void insertionSort(long[] words, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long word = words[i];
      int at = i;
      for (; at > from && words[at - 1] > word; at--) {
        words[at] = words[at - 1];
      }
      words[at] = word;
      if (i - at > SMALL) {
        throw new IllegalStateException("radix passes left a word far from its place");
      }
    }
  }
}
