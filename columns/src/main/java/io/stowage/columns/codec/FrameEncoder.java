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
  

/** A bit for each code of a frame that is an exception, or that begins a run. */
private final long[] marks = new long[FRAME / Long.SIZE];

  private final int[] highs;
  private int lastBase;

  /** The result of {@link #measure}. */
  private int least;

  private FrameEncoder(FramePlan plan, int count, PageOutput out) {
    this.plan = plan;
    this.out = out;
    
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
      markChanges(codes, from, size); int changes = gatherMarked(codes, from, size, 0, 0, heads); writeMarks(changes, size); if (changes > 0) {
        writeFrame(heads, 0, changes);
      }
    }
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
} }

  private void writeFrame(int[] values, int from, int to) {
    int fullWidth = measure(values, from, to);
    int minimum = least;
    int width = plan.width();
    if (width < fullWidth) {
      int base = plan.fromMinimum() ? minimum : plan.base();
      markExceptions(values, from, to - from, base, width); int count = gatherMarked(values, from, to - from, base, width, highs);
      int highWidth = count == 0 ? 0 : measure(highs, 0, count);
      int cost = EXCEPTION_HEADER_BITS + Math.min(Byte.SIZE * count, to - from) + count * highWidth;
      if (count > 0 && cost < (to - from) * (fullWidth - width)) {
        pack(values, from, to, base, width | HAS_EXCEPTIONS, lastBase);
        writeMarks(count, to - from);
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

  private void markExceptions(int[] values, int from, int size, int base, int width) {
long most = (1L << width) - 1;
for (int first = 0; first < size; first += Long.SIZE) {
  int length = Math.min(size - first, Long.SIZE);
  long word = 0;
  for (int i = from + first; i < from + first + length; i++) {
    word = 2 * word + ((most - Integer.toUnsignedLong(values[i] - base)) >>> 63);
  }
  marks[first / Long.SIZE] = Long.reverse(word) >>> -length;
} }

/** Collects the marked values' distances from a base, without their low bits. */
private int gatherMarked(int[] values, int from, int size, int base, int lowBits, int[] into) {
int count = 0;
for (int first = 0; first < size; first += Long.SIZE) {
  long word = marks[first / Long.SIZE];
  for (int end = count + Long.bitCount(word); count < end; count++, word &= word - 1) {
    into[count] = (values[from + first + Long.numberOfTrailingZeros(word)] - base) >> lowBits;
  }
}
return count; }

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
    for (; word != 0; word &= word - 1) { bytes[at++] = (byte) (first + Long.numberOfTrailingZeros(word)); }
  } else { BitPacker.store(bytes, at + first / Byte.SIZE, word); }
}
out.advance(lists ? count : Math.ceilDiv(size, Byte.SIZE)); }
}
