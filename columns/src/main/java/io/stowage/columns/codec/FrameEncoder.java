package io.stowage.columns.codec;

/**
 * Bit-packs codes in frames of 256. A frame stores each code's distance from a base of its own, so
 * a jump widens only one frame. A few codes that lie far from the rest are exceptions, whose high
 * bits follow all the frames, in frames of their own:
 *
 * <pre>
 *   codes        12, 10, 13, 90, 11
 *   frame        base 10, 2 bits: 2, 0, 3, 0, 1
 *   exceptions   at 3: 20, since 90 = 10 + 0 + (20 &lt;&lt; 2)
 * </pre>
 *
 * <p>All arithmetic wraps around, so any 32-bit numbers can be encoded.
 */
final class FrameEncoder {
  static final int FRAME = LanePacker.LANES;

  /** Added to a frame's width if exceptions follow. */
  static final int HAS_EXCEPTIONS = 64;

  /** The count of a frame's exceptions, and what they lose by sharing frames with others'. */
  private static final int EXCEPTION_HEADER_BITS = 24;

  private final FramePlan plan;
  private final PageOutput out;

  /** A bit for each code of a frame that is an exception, or that begins a run. */
  private final long[] marks = new long[FRAME / Long.SIZE];

  /** The high bits of the exceptions so far. */
  private final int[] highs;

  private int highCount;
  private int lastBase;

  /** The result of {@link #measure}. */
  private int least;

  private FrameEncoder(FramePlan plan, int count, PageOutput out) {
    this.plan = plan;
    this.out = out;

    this.highs = out.scratch().ints(count);
  }

  /** Writes at least one code. */
  static void write(int[] codes, int count, FramePlan plan, PageOutput out) {
    plan.transform().write(out);
    FrameEncoder encoder = new FrameEncoder(plan, count, out);
    switch (plan.transform()) {
      case NONE -> encoder.writeWithExceptions(codes, count);
      case DIFFERENCES -> encoder.writeDifferences(codes, count);
      case RUNS -> encoder.writeRuns(codes, count);
    }
  }

  private void writeWithExceptions(int[] values, int count) {
    writeFrames(values, count, plan.width());
    writeFrames(highs, highCount, Integer.SIZE);
  }

  /** Writes every frame's header, and then the bits of all. */
  private void writeFrames(int[] values, int count, int usualWidth) {
    int frames = Math.ceilDiv(count, FRAME);
    int[] bases = new int[frames];
    int[] widths = new int[frames];
    lastBase = 0;
    for (int frame = 0; frame < frames; frame++) {
      int from = frame * FRAME;
      widths[frame] = writeHeader(values, from, Math.min(FRAME, count - from), usualWidth);
      bases[frame] = lastBase;
    }
    int whole = count / FRAME;
    LanePacker.pack(values, whole, bases, widths, out);
    if (whole < frames) {
      BitPacker.pack(values, whole * FRAME, count, bases[whole], widths[whole], out);
    }
  }

  /** The first code gets an ordinary difference too, from a start that is made to fit it. */
  private void writeDifferences(int[] codes, int count) {
    int[] steps = out.scratch().ints(count);
    System.arraycopy(codes, 0, steps, 1, count - 1);
    for (int i = 0; i < count; i++) {
      steps[i] = codes[i] - steps[i];
    }
    steps[0] = steps[1];
    out.writeNumber((long) codes[0] - steps[0]);
    writeWithExceptions(steps, count);
  }

  private void writeRuns(int[] codes, int count) {
    int[] heads = out.scratch().ints(count);
    int headCount = 0;
    for (int from = 0; from < count; from += FRAME) {
      int size = Math.min(FRAME, count - from);
      markChanges(codes, from, size);
      int changes = gatherMarked(codes, from, size, 0, 0, heads, headCount);
      writeMarks(changes, size);
      headCount += changes;
    }
    writeWithExceptions(heads, headCount);
  }

  private void markChanges(int[] codes, int from, int size) {
    int previous = from == 0 ? 0 : codes[from - 1];
    for (int first = 0; first < size; first += Long.SIZE) {
      int length = Math.min(size - first, Long.SIZE);
      long word = 0;
      for (int i = from + first; i < from + first + length; i++) {
        int code = codes[i];
        word = 2 * word + (-Integer.toUnsignedLong(code ^ previous) >>> 63);
        previous = code;
      }
      marks[first / Long.SIZE] = Long.reverse(word) >>> -length;
    }
  }

  /** Chooses a frame's base, width and exceptions, and returns the width. */
  private int writeHeader(int[] values, int from, int size, int usualWidth) {
    int fullWidth = measure(values, from, from + size);
    int minimum = least;
    if (usualWidth < fullWidth) {
      int base = plan.fromMinimum() ? minimum : plan.base();
      markExceptions(values, from, size, base, usualWidth);
      int count = gatherMarked(values, from, size, base, usualWidth, highs, highCount);
      int cost =
          EXCEPTION_HEADER_BITS
              + Math.min(Byte.SIZE * count, size)
              + count * measure(highs, highCount, highCount + count);
      if (cost < size * (fullWidth - usualWidth)) {
        writeWidthAndBase(usualWidth | HAS_EXCEPTIONS, base);
        writeMarks(count, size);
        highCount += count;
        return usualWidth;
      }
    }
    writeWidthAndBase(fullWidth, minimum);
    return fullWidth;
  }

  private void writeWidthAndBase(int width, int base) {
    out.writeByte(width);
    out.writeNumber((long) base - lastBase);
    lastBase = base;
  }

  /** Sets {@link #least}, and returns the width of the greatest distance from it. */
  private int measure(int[] values, int from, int to) {
    int min = Integer.MAX_VALUE;
    int max = Integer.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    least = min;
    return BitPacker.widthOf(max - min);
  }

  private void markExceptions(int[] values, int from, int size, int base, int width) {
    long most = (1L << width) - 1;
    for (int first = 0; first < size; first += Long.SIZE) {
      int length = Math.min(size - first, Long.SIZE);
      long word = 0;
      for (int i = from + first; i < from + first + length; i++) {
        word = 2 * word + ((most - Integer.toUnsignedLong(values[i] - base)) >>> 63);
      }
      marks[first / Long.SIZE] = Long.reverse(word) >>> -length;
    }
  }

  /** Collects the marked values' distances from a base, without their low bits, and counts them. */
  private int gatherMarked(
      int[] values, int from, int size, int base, int lowBits, int[] into, int at) {
    int count = at;
    for (int first = 0; first < size; first += Long.SIZE) {
      long word = marks[first / Long.SIZE];
      for (int end = count + Long.bitCount(word); count < end; count++, word &= word - 1) {
        into[count] = (values[from + first + Long.numberOfTrailingZeros(word)] - base) >> lowBits;
      }
    }
    return count - at;
  }

  /** Whether a byte for each position is no longer than a bitmap. */
  static boolean listsPositions(int count, int size) {
    return Byte.SIZE * count <= size;
  }

  private void writeMarks(int count, int size) {
    out.writeNumber(count);
    byte[] bytes = out.reserve(FRAME / Byte.SIZE);
    int at = out.position();
    boolean lists = listsPositions(count, size);
    for (int first = 0; first < size; first += Long.SIZE) {
      long word = marks[first / Long.SIZE];
      if (lists) {
        for (; word != 0; word &= word - 1) {
          bytes[at++] = (byte) (first + Long.numberOfTrailingZeros(word));
        }
      } else {
        BitPacker.store(bytes, at + first / Byte.SIZE, word);
      }
    }
    out.advance(lists ? count : Math.ceilDiv(size, Byte.SIZE));
  }
}
