package io.stowage.catalog.paging;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Supplier;

/**
 * Immutable columns of numbers, in one array that the {@link BytePager} keeps. A number takes as
 * many bytes as its column's range needs, so {@code 1000, 1007, 1200} take one each, and equal
 * numbers none.
 */
public final class PackedColumns {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** For each column its least number, and then its offset with its width in the lowest byte. */
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private final Supplier<byte[]> packed;

  public PackedColumns(long[]... columns) {
    long[] least = new long[columns.length];
    int[] widths = new int[columns.length];
    int offset = HEADER_BYTES * columns.length;
    int length = offset + Long.BYTES;
    for (int column = 0; column < columns.length; column++) {
      if (columns[column].length > 0) {
        least[column] = Longs.min(columns[column]);
        widths[column] =
            Long.BYTES
                - Long.numberOfLeadingZeros(Longs.max(columns[column]) - least[column]) / Byte.SIZE;
        length += widths[column] * columns[column].length;
      }
    }

    byte[] bytes = new byte[length];
    for (int column = 0; column < columns.length; column++) {
      LONGS.set(bytes, HEADER_BYTES * column, least[column]);
      LONGS.set(
          bytes, HEADER_BYTES * column + Long.BYTES, (long) offset << Byte.SIZE | widths[column]);
      for (long number : columns[column]) {
        LONGS.set(bytes, offset, number - least[column]);
        offset += widths[column];
      }
    }
    packed = BytePager.current().keep(bytes);
  }

  private PackedColumns(Supplier<byte[]> packed) {
    this.packed = packed;
  }

  /**
   * The tables' history stores these bytes, so their layout must stay readable. Do not modify them.
   */
  public byte[] toBytes() {
    return packed.get();
  }

  /** They stay in the heap, since most are read only once. */
  public static PackedColumns fromBytes(ByteString stored) {
    byte[] bytes = stored.toByteArray();
    return new PackedColumns(() -> bytes);
  }

  /** Like {@link #fromBytes}, for columns that are here to stay. */
  public static PackedColumns paged(ByteString stored) {
    return new PackedColumns(BytePager.current().keep(stored.toByteArray()));
  }

  /** The caller must know that the column has this row. */
  public long get(int column, int row) {
    byte[] bytes = packed.get();
    long place = (long) LONGS.get(bytes, HEADER_BYTES * column + Long.BYTES);
    int width = (byte) place;
    long word = (long) LONGS.get(bytes, (int) (place >>> Byte.SIZE) + row * width);
    return (long) LONGS.get(bytes, HEADER_BYTES * column) + (word & maskOf(width));
  }

  /** Some rows of a column whose numbers fit an int. */
  public int[] ints(int column, int from, int to) {
    byte[] bytes = packed.get();
    long least = (long) LONGS.get(bytes, HEADER_BYTES * column);
    long place = (long) LONGS.get(bytes, HEADER_BYTES * column + Long.BYTES);
    int width = (byte) place;
    int offset = (int) (place >>> Byte.SIZE) + from * width;
    long mask = maskOf(width);
    int[] numbers = new int[to - from];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = (int) (least + ((long) LONGS.get(bytes, offset + i * width) & mask));
    }
    return numbers;
  }

  private static long maskOf(int width) {
    return width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
  }
}
