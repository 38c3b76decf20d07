package io.stowage.columns.codec;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A position in a block, which trusts nothing that it reads. */
final class BlockReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  BlockReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  static StowageException corrupt(String reason) {
    return new StowageException(
        SqlState.DATA_CORRUPTED,
        "a block of rows is damaged: %s; run the job again".formatted(reason));
  }

  static int within(long number, int least, int most) {
    if (number < least || number > most) {
      throw corrupt("%d is not between %d and %d".formatted(number, least, most));
    }
    return (int) number;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Skips so many bytes, and returns where they start. */
  int take(long count) {
    int start = position;
    position += within(count, 0, end - position);
    return start;
  }

  boolean readFlag() {
    return readCount(1) == 1;
  }

  int readCount(int most) {
    return within(readNumber(), 0, most);
  }

  long readNumber() {
    long folded = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes[take(1)];
      folded |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return folded >>> 1 ^ -(folded & 1);
      }
    }
    throw corrupt("a number does not end");
  }

  void requireEnd() {
    if (position != end) {
      throw corrupt("bytes follow its last column");
    }
  }
}
