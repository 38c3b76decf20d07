package io.stowage.storage.read;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.BitPacking;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.DeltaBinaryPacking;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.encoding.NumericPageCodec;
import io.stowage.storage.encoding.RleBitPackingHybrid;
import io.stowage.storage.format.ParquetPhysicalType;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a page's values directly into a vector's arrays. Parquet stores nothing for a NULL, so
 * the values are decoded into the front of an array and then moved to their rows, starting from the
 * back.
 */
final class PageValueDecoder {
  private final DecodeBuffers buffers;
  private final VectorArena arena;
  private final int rows;
  private final int count;
  private final boolean @Nullable [] nulls;

  /** For {@code count} values among {@code rows} rows. */
  PageValueDecoder(
      DecodeBuffers buffers, VectorArena arena, int rows, int count, boolean @Nullable [] nulls) {
    this.buffers = buffers;
    this.arena = arena;
    this.rows = rows;
    this.count = count;
    this.nulls = nulls;
  }

  Vector plain(ParquetPhysicalType physicalType, ByteSource in) {
    return switch (physicalType) {
      case BOOLEAN -> longs(values -> BitPacking.unpackBits(in, values, count));
      case INT32 -> longs(values -> takeInts(in, values));
      case INT64 ->
          longs(values -> in.takeBuffer(count * Long.BYTES).asLongBuffer().get(values, 0, count));
      case FLOAT -> doubles(values -> takeFloats(in, values));
      case DOUBLE ->
          doubles(
              values -> in.takeBuffer(count * Double.BYTES).asDoubleBuffer().get(values, 0, count));
      case INT128 -> plainWides(in);
      case UUID -> plainTexts(in, () -> DataType.UUID_BYTES);
      case TEXT -> plainTexts(in, in::takeInt);
    };
  }

  Vector packedIntegers(ByteSource in) {
    return longs(values -> DeltaBinaryPacking.decode(in, values));
  }

  Vector numerics(ByteSource in) {
    Vector present = NumericPageCodec.decode(in, count);
    if (nulls == null) {
      return present;
    }
    int[] positions = new int[rows];
    Arrays.setAll(positions, row -> row < count ? row : 0);
    spread(positions);
    return present.gather(positions, rows).withNulls(nulls);
  }

  /** The vector points into the source's array, which must never change again. */
  Vector packedTexts(ByteSource in) {
    long[] lengths = buffers.lengths(rows);
    DeltaBinaryPacking.decode(in, lengths);
    int[] offsets = new int[rows + 1];
    int offset = in.position();
    for (int i = 0; i < count; i++) {
      offsets[i] = offset;
      offset += (int) lengths[i];
    }
    return texts(in.array(), offsets, offset);
  }

  /** Text stays as codes, so that all the pages of a chunk share its entries. */
  Vector coded(Vector dictionary, ByteSource in) {
    int[] codes = arena.ints(rows);
    RleBitPackingHybrid.decodeCodes(in, codes, count);
    Arrays.fill(codes, count, Math.min(count + 1, rows), 0);
    spread(codes);
    if (dictionary instanceof TextVector text) {
      return new TextVector(text.entries(), codes, nulls, rows, arena);
    }
    return dictionary.gather(codes, rows, arena).withNulls(nulls);
  }

  private Vector longs(Consumer<long[]> decode) {
    long[] values = arena.longs(rows);
    decode.accept(values);
    spread(values);
    return new LongVector(values, nulls, rows, arena);
  }

  private void takeInts(ByteSource in, long[] values) {
    byte[] bytes = in.array();
    int start = in.skip(count * Integer.BYTES);
    for (int i = 0; i < count; i++) {
      values[i] = LittleEndianBytes.getInt(bytes, start + i * Integer.BYTES);
    }
  }

  private void takeFloats(ByteSource in, double[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = Float.intBitsToFloat(in.takeInt());
    }
  }

  private Vector doubles(Consumer<double[]> decode) {
    double[] values = new double[rows];
    decode.accept(values);
    if (nulls != null) {
      for (int row = rows - 1, before = count; row >= before; row--) {
        before -= nulls[row] ? 0 : 1;
        values[row] = values[before];
      }
    }
    return new DoubleVector(values, nulls, rows);
  }

  /** Most pages of a wide DECIMAL fit 64 bits, in which form all arithmetic is faster. */
  private Vector plainWides(ByteSource in) {
    byte[] bytes = in.array();
    int start = in.skip(count * ParquetPhysicalType.INT128_BYTES);
    long[] low = new long[rows];
    long excess = 0;
    for (int i = 0, at = start; i < count; i++, at += ParquetPhysicalType.INT128_BYTES) {
      low[i] = Long.reverseBytes(LittleEndianBytes.getLong(bytes, at + Long.BYTES));
      excess |= LittleEndianBytes.getLong(bytes, at) ^ low[i] >> 63;
    }
    spread(low);
    if (excess == 0) {
      return new LongVector(low, nulls, rows);
    }
    long[] high = new long[rows];
    for (int i = 0; i < count; i++) {
      high[i] =
          Long.reverseBytes(
              LittleEndianBytes.getLong(bytes, start + i * ParquetPhysicalType.INT128_BYTES));
    }
    spread(high);
    return new Int128Vector(high, low, nulls, rows);
  }

  private Vector plainTexts(ByteSource in, IntSupplier nextLength) {
    ByteSink bytes = new ByteSink();
    int[] offsets = new int[rows + 1];
    for (int i = 0; i < count; i++) {
      int length = nextLength.getAsInt();
      offsets[i] = bytes.size();
      bytes.put(in.array(), in.skip(length), length);
    }
    return texts(bytes.toArray(), offsets, bytes.size());
  }

  /** Spreading gives a NULL the start of the next value, which makes it empty. */
  private Vector texts(byte[] bytes, int[] starts, int end) {
    starts[count] = end;
    spread(starts);
    starts[rows] = end;
    return TextVector.flat(bytes, starts, nulls, rows);
  }

  /** Stops early at the rows before the first NULL, which are in place already. */
  private void spread(long[] values) {
    if (nulls != null) {
      values[count] = 0;
      for (int row = rows - 1, before = count; row >= before; row--) {
        before -= nulls[row] ? 0 : 1;
        values[row] = values[before];
      }
    }
  }

  private void spread(int[] values) {
    if (nulls != null) {
      for (int row = rows - 1, before = count; row >= before; row--) {
        before -= nulls[row] ? 0 : 1;
        values[row] = values[before];
      }
    }
  }
}
