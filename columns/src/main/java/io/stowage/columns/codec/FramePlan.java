package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a page's codes are to be packed, as chosen from a sample of them. A poor plan costs bytes and
 * nothing else, since the encoder still measures what it packs.
 *
 * @param range of all the codes, before their transform
 * @param pivot for the entropy coder: the commonest transformed code, or zero if none stands out
 * @param base the least of the transformed codes that are not exceptions
 * @param width the bits of a code that is not an exception
 */
record FramePlan(CodeRange range, CodeTransform transform, int pivot, int base, int width) {
  private static final int SMALLEST_SAMPLE = 24;
  private static final int LARGEST_SAMPLE = 96;

  /**
   * The time of decoding, as the bits that it must save.
   *
   * @param quartersPerPass quarters of a bit for each code, if a transform or exceptions take
   *     another pass
   * @param bitsPerMark for each exception or run
   */
  record Charges(int quartersPerPass, int bitsPerMark) {
    private static final Charges OF_BUSY_CORES = new Charges(3, 4);
    private static final Charges OF_IDLE_CORES = new Charges(1, 0);

    static Charges of(PageOutput out) {
      return out.allows(CodingLevel.ENTROPY) ? OF_IDLE_CORES : OF_BUSY_CORES;
    }

    /** The cost of marking some codes, each of which then takes these bits. */
    int ofMarks(int count, int marked, int bitsEach) {
      return Math.min(ofPass(count), count / 8 + 8 * marked)
          + Math.min(count, 7 * marked)
          + marked * (bitsEach + bitsPerMark);
    }

    int ofPass(int count) {
      return count * quartersPerPass / 4;
    }
  }

  /** A base and a width, and the bits that the sample takes with them. */
  private record Fit(int base, int width, int bits) {}

  static FramePlan of(int[] codes, int count, PageOutput out) {
    return of(codes, count, CodeRange.of(codes, count), out);
  }

  static FramePlan of(int[] codes, int count, CodeRange range, PageOutput out) {
    if (count <= SMALLEST_SAMPLE || range.width() == 0) {
      return new FramePlan(range, CodeTransform.NONE, 0, range.least(), range.width());
    }
    int size = Math.clamp(count / 32, SMALLEST_SAMPLE, LARGEST_SAMPLE);
    int[] values = new int[size];
    int[] steps = new int[size];
    int changes = 0;
    for (int i = 0; i < size; i++) {
      int at = sampledRow(i, count - 1);
      int step = codes[at + 1] - codes[at];
      values[i] = codes[at + 1];
      steps[i] = step;
      changes += (step | -step) >>> 31;
    }
    Charges charges = Charges.of(out);
    Fit plain = fit(values, range.width(), charges);
    int runBits = charges.ofMarks(size, changes, plain.bits / size);
    CodeTransform transform = runBits <= plain.bits ? CodeTransform.RUNS : CodeTransform.NONE;
    Fit stepped = fit(steps, 0, charges);
    if (stepped.bits + charges.ofPass(size) < Math.min(plain.bits, runBits)) {
      return new FramePlan(
          range, CodeTransform.DIFFERENCES, pivotOf(steps, out), stepped.base, stepped.width);
    }
    return new FramePlan(range, transform, pivotOf(values, out), plain.base, plain.width);
  }

  /** This plan for other codes, or null unless they seem alike. */
  @Nullable FramePlan reusedFor(CodeRange other) {
    if (Math.abs(other.width() - range.width()) > 1) {
      return null;
    }
    if (transform == CodeTransform.DIFFERENCES) {
      return new FramePlan(other, transform, pivot, base, width);
    }
    if (width >= range.width()) {
      return other.width() > width
          ? null
          : new FramePlan(other, transform, pivot, other.least(), width);
    }
    return hasBaseNear(range.least())
        ? new FramePlan(other, transform, pivot, other.least(), width)
        : null;
  }

  /** A sample seldom has the very least value. */
  boolean hasBaseNear(int least) {
    return Integer.compareUnsigned(base - least, 1 << width >>> 4) <= 0;
  }

  /** Multiples of the golden ratio spread evenly, and follow no period that the rows may have. */
  static int sampledRow(int index, int rows) {
    return (int) ((Integer.toUnsignedLong(index * 0x9E3779B9) * rows) >>> Integer.SIZE);
  }

  /**
   * Finds how far from their median the ordinary values lie, and takes the least of those as the
   * base.
   *
   * @param knownWidth that of all values, or zero if only the sample tells it
   */
  private static Fit fit(int[] sample, int knownWidth, Charges charges) {
    CodeRange seen = CodeRange.of(sample, sample.length);
    int fullWidth = knownWidth > 0 ? knownWidth : Math.min(seen.width() + 1, Integer.SIZE);
    int middle = median(median(sample, 0), median(sample, 3), median(sample, 6));
    int[] widths = new int[Integer.SIZE + 1];
    for (int value : sample) {
      int distance = value - middle;
      widths[BitPacker.widthOf(distance << 1 ^ distance >> 31)]++;
    }
    long reach = 1L << cheapest(widths, sample.length, 0, seen.width() + 1, charges).width >>> 1;
    int floor = (int) Math.max(middle - reach, seen.least());
    int above = middle - floor;
    if (floor > seen.least()) {
      for (int value : sample) {
        above = Math.min(above, (value - floor) & Integer.MAX_VALUE);
      }
    }
    int base = floor > seen.least() ? floor + above : floor;
    Arrays.fill(widths, 0);
    for (int value : sample) {
      widths[BitPacker.widthOf(value - base)]++;
    }
    return cheapest(widths, sample.length, base, fullWidth, charges);
  }

  /** Chooses a width from the number of values that need each. */
  private static Fit cheapest(int[] widths, int count, int base, int fullWidth, Charges charges) {
    int best = (count * fullWidth) << Byte.SIZE | fullWidth;
    for (int width = 0, exceptions = count; width < fullWidth; width++) {
      exceptions -= widths[width];
      int bits = count * width + charges.ofMarks(count, exceptions, fullWidth - width);
      best = Math.min(best, bits << Byte.SIZE | width);
    }
    return new Fit(base, best & 0xFF, best >>> Byte.SIZE);
  }

  private static int median(int[] sample, int from) {
    return median(sample[from], sample[from + 1], sample[from + 2]);
  }

  private static int median(int a, int b, int c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }

  /** Counts by a hash of the value, which is exact enough to find one that a fifth of all have. */
  private static int pivotOf(int[] sample, PageOutput out) {
    if (!out.allows(CodingLevel.ENTROPY)) {
      return 0;
    }
    byte[] counts = new byte[256];
    long leader = 0;
    for (int value : sample) {
      int count = ++counts[(value * 0x9E3779B9) >>> 24] & 0xFF;
      leader = Math.max(leader, (long) count << Integer.SIZE | Integer.toUnsignedLong(value));
    }
    return (leader >>> Integer.SIZE) * 5 >= sample.length ? (int) leader : 0;
  }
}
