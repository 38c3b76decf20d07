package io.stowage.columns.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One word of every row, without the bits that all rows have alike. Those are the bits that no
 * field uses, and the top bits of fields whose values lie close together.
 *
 * @param common the bits outside {@code varying}
 */
record VaryingBits(long varying, long common) {
  /** Whole words are written and read, so this many bytes must follow the last row's bits. */
  static final int SLACK = Long.BYTES;

  /** More would not fit one word when they start within a byte. */
  private static final int MOST_GATHERED_BITS = Long.SIZE - Byte.SIZE;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static VaryingBits of(RowRange rows, int word) {
    long[] words = rows.words();
    int width = rows.width();
    long any = 0;
    long all = -1;
    for (int row = 0, at = rows.offset() + word; row < rows.count(); row++, at += width) {
      any |= words[at];
      all &= words[at];
    }
    return Long.bitCount(any ^ all) > MOST_GATHERED_BITS
        ? new VaryingBits(-1, 0)
        : new VaryingBits(any ^ all, all);
  }

  int bytes(int rows) {
    return Math.toIntExact(Math.ceilDiv((long) rows * Long.bitCount(varying), Byte.SIZE));
  }

  void write(RowRange rows, int word, ByteBuffer into) {
    long[] words = rows.words();
    int width = rows.width();
    int bits = Long.bitCount(varying);
    byte[] bytes = into.array();
    int to = into.arrayOffset() + into.position();
    long pending = 0;
    for (int row = 0, at = rows.offset() + word, held = 0; row < rows.count(); row++, at += width) {
      pending |= Long.compress(words[at], varying) << held;
      WORD.set(bytes, to, pending);
      int written = (held + bits) & -Byte.SIZE;
      to += written >>> 3;
      held += bits - written;
      // One shift cannot clear all 64 bits.
      pending = pending >>> (written / 2) >>> (written / 2);
    }
    into.position(into.position() + bytes(rows.count()));
  }

  void read(ByteBuffer from, RowRange rows, int word) {
    long[] words = rows.words();
    int width = rows.width();
    int bits = Long.bitCount(varying);
    byte[] bytes = from.array();
    long bit = (long) Byte.SIZE * (from.arrayOffset() + from.position());
    for (int row = 0, at = rows.offset() + word;
        row < rows.count();
        row++, at += width, bit += bits) {
      words[at] =
          Long.expand((long) WORD.get(bytes, (int) (bit >>> 3)) >>> (bit & 7), varying) | common;
    }
    from.position(from.position() + bytes(rows.count()));
  }
}
