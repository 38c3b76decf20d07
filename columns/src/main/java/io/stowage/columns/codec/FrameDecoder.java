package io.stowage.columns.codec;

import java.util.Arrays;

/** Reads what a {@link FrameEncoder} wrote. */
final class FrameDecoder {
  private static final int FRAME = FrameEncoder.FRAME;

  private FrameDecoder() {}

  static void read(int[] codes, int count, PageInput in) {
    switch (CodeTransform.read(in)) {
      case NONE -> readFrames(codes, count, true, in);
      case DIFFERENCES -> {
        int start = (int) in.readNumber();
        readFrames(codes, count, true, in);
        accumulate(codes, count, start);
      }
      case RUNS -> {
        readRuns(codes, count, in);
        accumulate(codes, count, 0);
      }
    }
  }

  private static void readFrames(int[] values, int count, boolean allowsExceptions, PageInput in) {
    int frames = Math.ceilDiv(count, FRAME);
    int[] bases = new int[frames];
    int[] widths = new int[frames];
    FrameMarks exceptions = new FrameMarks(count, in);
    for (int frame = 0, base = 0; frame < frames; frame++) {
      int header = in.readByte(Integer.SIZE + (allowsExceptions ? FrameEncoder.HAS_EXCEPTIONS : 0));
      widths[frame] = PageInput.within(header & ~FrameEncoder.HAS_EXCEPTIONS, 0, Integer.SIZE);
      base += (int) in.readNumber();
      bases[frame] = base;
      if (header != widths[frame]) {
        exceptions.skip(frame);
      }
    }
    int whole = count / FRAME;
    LanePacker.unpack(values, whole, bases, widths, in);
    if (whole < frames) {
      BitPacker.unpack(values, whole * FRAME, count, bases[whole], widths[whole], in);
    }
    if (exceptions.total() > 0) {
      addHighBits(values, widths, exceptions, in);
    }
  }

  private static void addHighBits(int[] values, int[] widths, FrameMarks exceptions, PageInput in) {
    int[] highs = in.scratch().ints(exceptions.total());
    readFrames(highs, exceptions.total(), false, in);
    byte[] positions = new byte[FrameMarks.POSITION_BYTES];
    for (int frame = 0, done = 0; frame < widths.length; frame++) {
      int count = exceptions.read(frame, positions);
      int width = widths[frame];
      for (int k = 0; k < count; k++) {
        values[frame * FRAME + (positions[k] & 0xFF)] += highs[done + k] << width;
      }
      done += count;
    }
  }

  /** Reads runs as differences, since summing those up has no branch that depends on the data. */
  private static void readRuns(int[] steps, int count, PageInput in) {
    FrameMarks changes = new FrameMarks(count, in);
    for (int frame = 0; frame * FRAME < count; frame++) {
      changes.skip(frame);
    }
    int[] heads = in.scratch().ints(changes.total());
    readFrames(heads, changes.total(), true, in);
    Arrays.fill(steps, 0, count, 0);
    byte[] starts = new byte[FrameMarks.POSITION_BYTES];
    for (int frame = 0, done = 0, previous = 0; frame * FRAME < count; frame++) {
      int runs = changes.read(frame, starts);
      for (int k = 0; k < runs; k++) {
        int head = heads[done + k];
        steps[frame * FRAME + (starts[k] & 0xFF)] = head - previous;
        previous = head;
      }
      done += runs;
    }
  }

  private static void accumulate(int[] values, int count, int start) {
    int sum = start;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }
}
