package io.stowage.columns.codec;

/** Reads which codes of each frame are marked, as exceptions or as the beginnings of runs. */
final class FrameMarks {
  /** The length of an array for one frame's positions. */
  static final int POSITION_BYTES = FrameEncoder.FRAME + Long.BYTES;

  private static final long EIGHT_IN_EACH_BYTE = 0x0808080808080808L;

  /** For each byte of a bitmap, the positions of its set bits, a byte each. */
  private static final long[] SET_BITS = new long[256];

  static {
    for (int bits = 1; bits < SET_BITS.length; bits++) {
      SET_BITS[bits] =
          Integer.numberOfTrailingZeros(bits) | SET_BITS[bits & (bits - 1)] << Byte.SIZE;
    }
  }

  private final int codes;
  private final PageInput in;
  private final int[] counts;
  private final int[] starts;
  private int total;

  FrameMarks(int codes, PageInput in) {
    this.codes = codes;
    this.in = in;
    this.counts = new int[Math.ceilDiv(codes, FrameEncoder.FRAME)];
    this.starts = new int[counts.length];
  }

  /** Passes over a frame's marks, and remembers where they are. */
  void skip(int frame) {
    int size = sizeOf(frame);
    int count = in.readCount(size);
    counts[frame] = count;
    starts[frame] =
        in.take(FrameEncoder.listsPositions(count, size) ? count : Math.ceilDiv(size, Byte.SIZE));
    total += count;
  }

  int total() {
    return total;
  }

  /** Lists a frame's marked positions as unsigned bytes, and returns their number. */
  int read(int frame, byte[] positions) {
    int size = sizeOf(frame);
    int count = counts[frame];
    int at = starts[frame];
    byte[] bytes = in.bytes();
    if (FrameEncoder.listsPositions(count, size)) {
      System.arraycopy(bytes, at, positions, 0, count);
    } else {
      int found = 0;
      long firsts = 0;
      for (int i = at, end = at + Math.ceilDiv(size, Byte.SIZE);
          i < end;
          i++, firsts += EIGHT_IN_EACH_BYTE) {
        int bits = bytes[i] & 0xFF;
        BitPacker.store(positions, found, SET_BITS[bits] + firsts);
        found += Integer.bitCount(bits);
      }
      PageInput.within(found, count, count);
    }
    for (int k = 0; size < FrameEncoder.FRAME && k < count; k++) {
      PageInput.within(positions[k] & 0xFF, 0, size - 1);
    }
    return count;
  }

  private int sizeOf(int frame) {
    return Math.min(FrameEncoder.FRAME, codes - frame * FrameEncoder.FRAME);
  }
}
