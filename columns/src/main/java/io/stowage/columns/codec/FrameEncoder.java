package io.stowage.columns.codec;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.VectorArena;

/**
 * Bit-packs a page's codes, or their {@linkplain CodeTransform transform}, as one frame: their
 * distances from a base. A few that lie far from the rest are exceptions, whose high bits follow in
 * a frame of their own:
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
  /** Added to a frame's width if exceptions follow. */
  static final int HAS_EXCEPTIONS = 64;

  private FrameEncoder() {}

  /** Writes at least one code. */
  static void write(int[] codes, int count, FramePlan plan, PageOutput out) {
    plan.transform().write(out);
    switch (plan.transform()) {
      case NONE -> writeFrame(codes, count, plan.range(), plan, out);
      case DIFFERENCES -> writeDifferences(codes, count, plan, out);
      case RUNS -> writeRuns(codes, count, plan, out);
    }
  }

  /** The first code gets an ordinary difference too, from a start that is made to fit it. */
  private static void writeDifferences(int[] codes, int count, FramePlan plan, PageOutput out) {
    int[] steps = stepsOf(codes, count, out.scratch());
    steps[0] = plan.base();
    out.writeNumber((long) codes[0] - steps[0]);
    writeFrame(steps, count, CodeRange.of(steps, count), plan, out);
  }

  private static void writeRuns(int[] codes, int count, FramePlan plan, PageOutput out) {
    int[] steps = stepsOf(codes, count, out.scratch());
    steps[0] = 1;
    MarkedRows starts = MarkedRows.writeNonzero(steps, count, out);
    int[] heads = ArrayGathers.gather(codes, starts.rows(), starts.count(), out.scratch());
    writeFrame(heads, starts.count(), plan.range(), plan, out);
  }

  /** Each code's difference from the one before. The first is left to the caller. */
  private static int[] stepsOf(int[] codes, int count, VectorArena scratch) {
    int[] steps = scratch.ints(count);
    System.arraycopy(codes, 0, steps, 1, count - 1);
    for (int i = 0; i < count; i++) {
      steps[i] = codes[i] - steps[i];
    }
    return steps;
  }

  /** Makes the exceptions that the plan foresees, if they pay. */
  private static void writeFrame(
      int[] values, int count, CodeRange range, FramePlan plan, PageOutput out) {
    int width = plan.width();
    if (width < range.width()) {
      int base = plan.hasBaseNear(range.least()) ? range.least() : plan.base();
      RowBitmap outliers = RowBitmap.within(values, count, base, (1 << width) - 1).invert();
      int exceptions = outliers.count();
      if (exceptions == 0) {
        // The values lie at both ends of the 32 bits, and one frame wraps around to hold them all.
        writePacked(values, count, base, width, 0, out);
        return;
      }
      int highWidth = range.width() - width;
      if (FramePlan.Charges.of(out).ofMarks(count, exceptions, highWidth) < count * highWidth) {
        writePacked(values, count, base, width, HAS_EXCEPTIONS, out);
        writeExceptions(values, outliers, base, width, out);
        return;
      }
    }
    writePacked(values, count, range.least(), range.width(), 0, out);
  }

  private static void writeExceptions(
      int[] values, RowBitmap outliers, int base, int width, PageOutput out) {
    MarkedRows marked = MarkedRows.of(outliers, out.scratch());
    marked.write(outliers, out);
    int[] rows = marked.rows();
    int count = marked.count();
    for (int i = 0; i < count; i++) {
      rows[i] = (values[rows[i]] - base) >> width;
    }
    CodeRange highs = CodeRange.of(rows, count);
    writePacked(rows, count, highs.least(), highs.width(), 0, out);
  }

  private static void writePacked(
      int[] values, int count, int base, int width, int flags, PageOutput out) {
    out.writeByte(width | flags);
    out.writeNumber(base);
    LanePacker.pack(values, count, base, width, out);
  }
}
