package io.stowage.columns.codec;

import java.util.Arrays;

/** Reads what a {@link FrameEncoder} wrote. */
final class FrameDecoder {
  private static final int FRAME = FrameEncoder.FRAME;

  private static final long EIGHT_IN_EACH_BYTE = 0x0808080808080808L;

/** For each byte of a bitmap, the positions of its set bits, a byte each. */
private static final long[] SET_BITS = new long[256];

static { for (int bits = 1; bits < SET_BITS.length; bits++) { SET_BITS[bits] = Integer.numberOfTrailingZeros(bits) | SET_BITS[bits & (bits - 1)] << Byte.SIZE; } }

private final PageInput in;
  private final byte[] positions = new byte[FRAME + Long.BYTES];
  private final int[] highs;
  private int lastBase;

  private FrameDecoder(PageInput in) {
    this.in = in;
    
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
    byte[] starts = new byte[positions.length];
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
        steps[from + (starts[k] & 0xFF)] = head - previous;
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
      values[from + (positions[k] & 0xFF)] += highs[k] << width;
    }
  }

  /** Reads positions within a frame of this size, and returns their number. */
  private int readPositions(byte[] found, int size) {
int count = in.readCount(size);
byte[] bytes = in.bytes();
if (FrameEncoder.listsPositions(count, size)) { System.arraycopy(bytes, in.take(count), found, 0, count); } else {
  int length = Math.ceilDiv(size, Byte.SIZE);
  int at = in.take(length);
  int k = 0;
  long firsts = 0;
  for (int i = at; i < at + length; i++, firsts += EIGHT_IN_EACH_BYTE) {
    int bits = bytes[i] & 0xFF;
    BitPacker.store(found, k, SET_BITS[bits] + firsts);
    k += Integer.bitCount(bits);
  }
  PageInput.within(k, count, count);
}
for (int k = 0; size < FRAME && k < count; k++) { PageInput.within(found[k] & 0xFF, 0, size - 1); }
return count;
  }
}
