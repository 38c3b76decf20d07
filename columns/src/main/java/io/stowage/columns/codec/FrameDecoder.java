package io.stowage.columns.codec;

import java.util.Arrays;

/** Reads what a {@link FrameEncoder} wrote. */
final class FrameDecoder {
  private static final int FRAME = FrameEncoder.FRAME;

  private final PageInput in;
  private final int[] positions;
  private final int[] highs;
  private int lastBase;

  private FrameDecoder(PageInput in) {
    this.in = in;
    this.positions = in.scratch().ints(FRAME);
    this.highs = in.scratch().ints(FRAME);
  }

  static void read(int[] codes, int count, PageInput in) {
    FrameDecoder decoder = new FrameDecoder(in);
    switch (CodeTransform.read(in)) {
      case NONE -> decoder.readFrames(codes, count);
      case DIFFERENCES -> {
        int start = (int) in.readNumber();
        decoder.readFrames(codes, count);
        accumulate(codes, count, start);
      }
      case RUNS -> {
        decoder.readRuns(codes, count);
        accumulate(codes, count, 0);
      }
    }
  }

  private void readFrames(int[] values, int count) {
    for (int from = 0; from < count; from += FRAME) {
      readFrame(values, from, Math.min(from + FRAME, count));
    }
  }

  /** Reads runs as differences, since summing those up has no branch that depends on the data. */
  private void readRuns(int[] steps, int count) {
    int[] starts = in.scratch().ints(FRAME);
    int[] heads = in.scratch().ints(FRAME);
    Arrays.fill(steps, 0, count, 0);
    int previous = 0;
    for (int from = 0; from < count; from += FRAME) {
      int changes = readPositions(starts, Math.min(FRAME, count - from));
      if (changes > 0) {
        readFrame(heads, 0, changes);
      }
      for (int k = 0; k < changes; k++) {
        int head = heads[k];
        steps[from + starts[k]] = head - previous;
        previous = head;
      }
    }
  }

  private static void accumulate(int[] values, int count, int start) {
    int sum = start;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }

  private void readFrame(int[] values, int from, int to) {
    int header = in.readByte(FrameEncoder.HAS_EXCEPTIONS + Integer.SIZE);
    int width = PageInput.within(header & ~FrameEncoder.HAS_EXCEPTIONS, 0, Integer.SIZE);
    lastBase += (int) in.readNumber();
    BitPacker.unpack(values, from, to, lastBase, width, in);
    if (header != width) {
      readExceptions(values, from, to, width);
    }
  }

  private void readExceptions(int[] values, int from, int to, int width) {
    int count = readPositions(positions, to - from);
    int highWidth = in.readByte(Integer.SIZE);
    BitPacker.unpack(highs, 0, count, (int) in.readNumber(), highWidth, in);
    for (int k = 0; k < count; k++) {
      values[from + positions[k]] += highs[k] << width;
    }
  }

  /** Reads positions within a frame of this size, and returns their number. */
  private int readPositions(int[] found, int size) {
    int count = in.readCount(size);
    byte[] bytes = in.bytes();
    int last = 0;
    if (FrameEncoder.listsPositions(count, size)) {
      int at = in.take(count);
      for (int k = 0; k < count; k++) {
        found[k] = bytes[at + k] & 0xFF;
        last = Math.max(last, found[k]);
      }
    } else {
      int at = in.take(Math.ceilDiv(size, Byte.SIZE));
      int k = 0;
      for (int first = 0; first < size; first += Long.SIZE) {
        long word = BitPacker.load(bytes, at + first / Byte.SIZE);
        for (word &= -1L >>> -Math.min(size - first, Long.SIZE); word != 0; word &= word - 1) {
          found[k++] = first + Long.numberOfTrailingZeros(word);
        }
      }
      PageInput.within(k, count, count);
    }
    PageInput.within(last, 0, size - 1);
    return count;
  }
}
