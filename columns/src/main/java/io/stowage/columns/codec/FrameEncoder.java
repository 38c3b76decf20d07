package io.stowage.columns.codec;

/**
 * Bit-packs codes in frames of 256. A frame stores each code's distance from a base of its own, so
 * a jump widens only one frame. A few codes that lie far from the rest are exceptions, whose high
 * bits follow as a frame of their own:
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
  static final int FRAME = 256;

  /** Added to a frame's width if exceptions follow. */
  static final int HAS_EXCEPTIONS = 64;

  /** The count, width and base of a frame's exceptions. */
  private static final int EXCEPTION_HEADER_BITS = 32;

  private final FramePlan plan;
  private final PageOutput out;
  private final int[] positions;
  private final int[] highs;
  private int lastBase;

  /** The result of {@link #measure}. */
  private int least;

  private FrameEncoder(FramePlan plan, int count, PageOutput out) {
    this.plan = plan;
    this.out = out;
    this.positions = out.scratch().ints(Math.min(count, FRAME));
    this.highs = out.scratch().ints(Math.min(count, FRAME));
  }

  /** Writes at least one code. */
  static void write(int[] codes, int count, FramePlan plan, PageOutput out) {
    plan.transform().write(out);
    FrameEncoder encoder = new FrameEncoder(plan, count, out);
    switch (plan.transform()) {
      case NONE -> encoder.writeFrames(codes, count);
      case DIFFERENCES -> encoder.writeDifferences(codes, count);
      case RUNS -> encoder.writeRuns(codes, count);
    }
  }

  private void writeFrames(int[] values, int count) {
    for (int from = 0; from < count; from += FRAME) {
      writeFrame(values, from, Math.min(from + FRAME, count));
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
    writeFrames(steps, count);
  }

  private void writeRuns(int[] codes, int count) {
    int[] heads = out.scratch().ints(Math.min(count, FRAME));
    for (int from = 0; from < count; from += FRAME) {
      int size = Math.min(FRAME, count - from);
      int changes = findChanges(codes, from, size);
      writePositions(changes, size);
      for (int k = 0; k < changes; k++) {
        heads[k] = codes[from + positions[k]];
      }
      if (changes > 0) {
        writeFrame(heads, 0, changes);
      }
    }
  }

  private int findChanges(int[] codes, int from, int size) {
    int[] found = positions;
    int previous = from == 0 ? 0 : codes[from - 1];
    int count = 0;
    for (int i = 0; i < size; i++) {
      int step = codes[from + i] - previous;
      previous = codes[from + i];
      found[count] = i;
      count += (step | -step) >>> 31;
    }
    return count;
  }

  private void writeFrame(int[] values, int from, int to) {
    int fullWidth = measure(values, from, to);
    int minimum = least;
    int width = plan.width();
    if (width < fullWidth) {
      int base = plan.fromMinimum() ? minimum : plan.base();
      int count = findExceptions(values, from, to, base, width);
      int highWidth = count == 0 ? 0 : measure(highs, 0, count);
      int cost = EXCEPTION_HEADER_BITS + Math.min(Byte.SIZE * count, to - from) + count * highWidth;
      if (count > 0 && cost < (to - from) * (fullWidth - width)) {
        pack(values, from, to, base, width | HAS_EXCEPTIONS, lastBase);
        writePositions(count, to - from);
        pack(highs, 0, count, least, highWidth, 0);
        lastBase = base;
        return;
      }
    }
    pack(values, from, to, minimum, fullWidth, lastBase);
    lastBase = minimum;
  }

  private void pack(int[] values, int from, int to, int base, int header, int formerBase) {
    out.writeByte(header);
    out.writeNumber((long) base - formerBase);
    BitPacker.pack(values, from, to, base, header & ~HAS_EXCEPTIONS, out);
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

  private int findExceptions(int[] values, int from, int to, int base, int width) {
    int[] found = positions;
    int count = 0;
    for (int i = 0; i < to - from; i++) {
      int high = (values[from + i] - base) >> width;
      found[count] = i;
      count += (high | -high) >>> 31;
    }
    for (int k = 0; k < count; k++) {
      highs[k] = (values[from + found[k]] - base) >> width;
    }
    return count;
  }

  /** Whether a byte for each position is no longer than a bitmap. */
  static boolean listsPositions(int count, int size) {
    return Byte.SIZE * count <= size;
  }

  private void writePositions(int count, int size) {
    out.writeNumber(count);
    byte[] bytes = out.reserve(FRAME / Byte.SIZE);
    int at = out.position();
    if (listsPositions(count, size)) {
      for (int k = 0; k < count; k++) {
        bytes[at + k] = (byte) positions[k];
      }
      out.advance(count);
      return;
    }
    for (int first = 0, k = 0; first < size; first += Long.SIZE) {
      long word = 0;
      for (; k < count && positions[k] < first + Long.SIZE; k++) {
        word |= 1L << positions[k];
      }
      BitPacker.store(bytes, at + first / Byte.SIZE, word);
    }
    out.advance(Math.ceilDiv(size, Byte.SIZE));
  }
}
