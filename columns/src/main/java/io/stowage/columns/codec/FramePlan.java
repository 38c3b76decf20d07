package io.stowage.columns.codec;

/**
 * How a page's codes are to be packed, as chosen from a sample of them. A poor plan costs bytes and
 * nothing else, since each frame still finds its own bounds.
 *
 * @param pivot the commonest of the transformed codes, or zero if none stands out
 * @param fromMinimum whether a frame with exceptions counts from its minimum, not from {@code base}
 * @param width the bits of a code that is not an exception
 * @param bits the expected size of one code
 */
record FramePlan(
    CodeTransform transform, int pivot, boolean fromMinimum, int base, int width, double bits) {
  /** The sample is this many windows of neighbouring codes. */
  private static final int WINDOWS = 3;

  private static final int SHORTEST_WINDOW = 8;
  private static final int LONGEST_WINDOW = 48;

  /** A transform or exceptions take another pass to decode, so each must save this much a code. */
  private static final double BITS_WORTH_A_PASS = 0.25;

  /** What it takes to decode an exception, as the bits that it must save. */
  private static final double BITS_WORTH_AN_EXCEPTION = 2;

  private static final FramePlan PLAIN =
      new FramePlan(CodeTransform.NONE, 0, true, 0, Integer.SIZE, Integer.SIZE);

  static FramePlan of(int[] codes, int count, PageOutput out) {
    if (count <= WINDOWS * (SHORTEST_WINDOW + 1)) {
      return PLAIN;
    }
    boolean exceptions = out.allows(CodingLevel.STANDARD);
    int window = Math.clamp(count / (exceptions ? 32 : 128), SHORTEST_WINDOW, LONGEST_WINDOW);
    int[] values = new int[WINDOWS * window];
    int[] steps = new int[values.length];
    int changes = 0;
    for (int w = 0; w < WINDOWS; w++) {
      int from = 1 + (count - 1 - window) / (2 * WINDOWS) * (2 * w + 1);
      for (int i = 0; i < window; i++) {
        int step = codes[from + i] - codes[from + i - 1];
        values[w * window + i] = codes[from + i];
        steps[w * window + i] = step;
        changes += (step | -step) >>> 31;
      }
    }
    FramePlan plain = fit(CodeTransform.NONE, values, window, exceptions);
    double share = (double) changes / values.length;
    FramePlan runs = plain.as(CodeTransform.RUNS, positionBits(share) + share * plain.bits);
    FramePlan transformed =
        runs.orSmaller(fit(CodeTransform.DIFFERENCES, steps, window, exceptions));
    // In long runs, a window seldom sees the change that widens its whole frame.
    double worth = Math.min(BITS_WORTH_A_PASS, plain.bits / 2);
    return transformed.bits + worth <= plain.bits ? transformed : plain;
  }

  /** What it costs each code to mark this share of them, in a list or a bitmap. */
  private static double positionBits(double share) {
    return Math.min(1, Byte.SIZE * share);
  }

  private FramePlan as(CodeTransform other, double otherBits) {
    return new FramePlan(other, pivot, fromMinimum, base, width, otherBits);
  }

  private FramePlan orSmaller(FramePlan other) {
    return other.bits < bits ? other : this;
  }

  private static FramePlan fit(
      CodeTransform transform, int[] sample, int window, boolean exceptions) {
    int[] aboveMinimum = new int[Integer.SIZE + 1];
    int widths = 0;
    int widest = 0;
    for (int from = 0; from < sample.length; from += window) {
      int least = sample[from];
      int most = least;
      for (int i = from; i < from + window; i++) {
        least = Math.min(least, sample[i]);
        most = Math.max(most, sample[i]);
      }
      widths += BitPacker.widthOf(most - least);
      widest = Math.max(widest, BitPacker.widthOf(most - least));
      for (int i = from; exceptions && i < from + window; i++) {
        aboveMinimum[BitPacker.widthOf(sample[i] - least)]++;
      }
    }
    if (!exceptions) {
      return PLAIN.as(transform, ((double) widths / WINDOWS + widest) / 2);
    }
    int pivot = commonest(sample);
    int[] abovePivot = new int[Integer.SIZE + 1];
    int[] aroundPivot = new int[Integer.SIZE + 1];
    for (int value : sample) {
      int distance = value - pivot;
      abovePivot[BitPacker.widthOf(distance)]++;
      aroundPivot[BitPacker.widthOf(distance << 1 ^ distance >> 31)]++;
    }
    FramePlan best = new FramePlan(transform, pivot, true, 0, widest, widest);
    int fromMinimum = 0;
    int above = 0;
    int around = 0;
    for (int width = 0; width <= widest; width++) {
      fromMinimum += aboveMinimum[width];
      above += abovePivot[width];
      around += aroundPivot[width];
      int fitting = Math.max(fromMinimum, Math.max(above, around));
      double share = 1 - (double) fitting / sample.length;
      double bits =
          width + positionBits(share) + share * (widest - width + BITS_WORTH_AN_EXCEPTION);
      if (bits <= best.bits && (share == 0 || bits + BITS_WORTH_A_PASS < widest)) {
        int base = above == fitting ? pivot : pivot - (1 << width >>> 1);
        best =
            new FramePlan(transform, pivot, Math.max(above, around) < fitting, base, width, bits);
      }
    }
    return best;
  }

  /** Counts by a hash of the value, which is exact enough to find one that a fifth of all have. */
  private static int commonest(int[] sample) {
    byte[] counts = new byte[256];
    long leader = 0;
    for (int value : sample) {
      int count = ++counts[(value * 0x9E3779B9) >>> 24] & 0xFF;
      leader = Math.max(leader, (long) count << Integer.SIZE | Integer.toUnsignedLong(value));
    }
    return (leader >>> Integer.SIZE) * 5 >= sample.length ? (int) leader : 0;
  }
}
