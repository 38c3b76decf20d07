package io.stowage.columns.codec;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.Arrays;

/**
 * A cursor over the bytes of pages. It checks every length and count, since they may be damaged or
 * come from a client.
 */
final class PageInput {
  @SuppressWarnings("ArrayRecordComponent")
  private record Scratch(VectorArena arena, byte[] bytes) {}

  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(
          () -> new Scratch(VectorArena.reusing(), new byte[2 * Batch.TARGET_ROWS]));

  private final Scratch scratch = SCRATCH.get();
  private final byte[] bytes;
  private final int end;
  private int position;

  /** How many more bytes the block may expand to. */
  private long room;

  PageInput(byte[] bytes, int from, int to, long room) {
    this.room = room;
    boolean hasSlack = bytes.length - to >= PageCodec.SLACK;
    this.bytes = hasSlack ? bytes : Arrays.copyOfRange(bytes, from, to + PageCodec.SLACK);
    this.position = hasSlack ? from : 0;
    this.end = position + to - from;
  }

  /** Lends working arrays until the page is done. */
  VectorArena scratch() {
    return scratch.arena;
  }

  /** Lends a working array until the next call. */
  byte[] spareBytes(int count) {
    return count <= scratch.bytes.length ? scratch.bytes : new byte[count];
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

  /** The array, in which a word can be loaded at any position up to the end. */
  byte[] bytes() {
    return bytes;
  }

  /** Skips {@code count} bytes, and returns the position where they start. */
  int take(long count) {
    int start = position;
    position += within(count, 0, end - position);
    return start;
  }

  /**
   * Charges {@code count} bytes against the limit on the decoded size. Call it before allocating
   * them.
   */
  void expandBy(long count) {
    room -= count;
    if (room < 0) {
      throw RowSizeAndCancellationGuard.current()
          .exceededBy("a block of rows, once it is unpacked,");
    }
  }

  boolean readFlag() {
    return readByte(1) == 1;
  }

  int readByte(int most) {
    return within(bytes[take(1)] & 0xFF, 0, most);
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
