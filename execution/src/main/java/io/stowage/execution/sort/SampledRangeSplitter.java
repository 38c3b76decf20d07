package io.stowage.execution.sort;

import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import java.util.SplittableRandom;

/**
 * The first step of a sample sort: groups rows into ranges of about equal size, on all idle cores.
 */
final class SampledRangeSplitter {
  private static final int RANGES = 16;
  private static final int SAMPLES_PER_RANGE = 32;

  /** The rows are shared out among the cores in so many consecutive chunks. */
  private static final int CHUNKS = 16;

  private final long[] words;
  private final long[] sample;

  /** For each chunk and range, first the number of rows, and then where the next of them goes. */
  private final int[][] places = new int[CHUNKS][];

  private SampledRangeSplitter(long[] words) {
    this.words = words;
    this.sample =
        new SplittableRandom(0)
            .ints(RANGES * SAMPLES_PER_RANGE, 0, words.length)
            .mapToLong(row -> words[row])
            .sorted()
            .toArray();
  }

  /**
   * Rows with equal words share a range, and within a range the rows keep their order.
   *
   * @param words one for each row, and none negative. They are overwritten.
   * @param rows receives the rows' numbers, range after range
   * @return where each range starts in {@code rows}, and then where the last one ends
   */
  static int[] split(long[] words, int[] rows, IdleCoreLender cores) {
    SampledRangeSplitter splitter = new SampledRangeSplitter(words);
    IdleCoreSubtask.forEachPart(cores, CHUNKS, splitter::classify);
    int[] starts = splitter.assignPlaces();
    IdleCoreSubtask.forEachPart(cores, CHUNKS, chunk -> splitter.scatter(chunk, rows));
    return starts;
  }

  /**
   * Replaces each word by the number of its range, which a binary search finds without branches.
   */
  private void classify(int chunk) {
    int[] counts = new int[RANGES];
    int end = startOf(chunk + 1);
    for (int row = startOf(chunk); row < end; row++) {
      int range = 0;
      for (int step = RANGES / 2; step > 0; step /= 2) {
        range += step & (int) ((sample[(range + step) * SAMPLES_PER_RANGE] - words[row]) >> 63);
      }
      words[row] = range;
      counts[range]++;
    }
    places[chunk] = counts;
  }

  private int[] assignPlaces() {
    int[] starts = new int[RANGES + 1];
    int next = 0;
    for (int range = 0; range < RANGES; range++) {
      for (int[] ofChunk : places) {
        int count = ofChunk[range];
        ofChunk[range] = next;
        next += count;
      }
      starts[range + 1] = next;
    }
    return starts;
  }

  private void scatter(int chunk, int[] rows) {
    int[] next = places[chunk].clone();
    int end = startOf(chunk + 1);
    for (int row = startOf(chunk); row < end; row++) {
      rows[next[(int) words[row]]++] = row;
    }
  }

  private int startOf(int chunk) {
    return (int) ((long) words.length * chunk / CHUNKS);
  }
}
