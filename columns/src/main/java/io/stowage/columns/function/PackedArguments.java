package io.stowage.columns.function;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs several values into one BYTEA, because an aggregate has one argument. DISTINCT, FILTER,
 * partial aggregation and spilling then need to know nothing of the aggregates that take more.
 *
 * <p>For {@code string_agg(name, ', ' ORDER BY age DESC)}, an entry is:
 *
 * <pre>
 *   sort key of age | name | ", " | length of name | length of ", "
 * </pre>
 *
 * Sorting a group's entries as strings of bytes puts them into the wanted order.
 */
public final class PackedArguments {
  private static final int LENGTHS_BYTES = 2 * Integer.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private PackedArguments() {}

  /** The parts of an entry of {@code string_agg}, as positions in the array that holds it. */
  public record StringEntry(int valueStart, int delimiterStart, int delimiterEnd) {
    public static StringEntry endingAt(ByteBuffer bytes, int end) {
      int delimiterEnd = end - LENGTHS_BYTES;
      int delimiterStart = delimiterEnd - bytes.getInt(end - Integer.BYTES);
      return new StringEntry(
          delimiterStart - bytes.getInt(delimiterEnd), delimiterStart, delimiterEnd);
    }
  }

  /** The first or the second number of a row's pair. */
  public static double ofPair(TextVector pairs, int row, int which) {
    return Double.longBitsToDouble(
        (long) WORDS.get(pairs.bytes(), pairs.start(row) + which * Double.BYTES));
  }

  /** Equal pairs get equal bytes, for the sake of DISTINCT. */
  static Vector pairs(KernelArguments in) {
    double[] x = in.doubles(0);
    double[] y = in.doubles(1);
    int rows = in.rows();
    byte[] bytes = new byte[2 * Double.BYTES * rows];
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      int at = 2 * Double.BYTES * row;
      WORDS.set(bytes, at, KeyHash.word(x[row]));
      WORDS.set(bytes, at + Double.BYTES, KeyHash.word(y[row]));
      offsets[row + 1] = at + 2 * Double.BYTES;
    }
    return TextVector.flat(bytes, offsets, null, rows);
  }

  static Vector stringEntries(KernelArguments in) {
    TextVector[] parts = new TextVector[in.count()];
    Arrays.setAll(parts, part -> in.texts((part + 2) % parts.length));
    TextVector values = in.texts(0);
    TextVector delimiters = in.texts(1);
    TextVectorBuilder out =
        in.newText(
            (long) LENGTHS_BYTES * in.rows()
                + Arrays.stream(parts).mapToLong(TextVector::totalLength).sum());
    byte[] lengths = new byte[LENGTHS_BYTES];
    for (int row = 0; row < in.rows(); row++) {
      for (TextVector part : parts) {
        out.extend(part.bytes(), part.start(row), part.end(row));
      }
      WORDS.set(lengths, 0, (long) values.length(row) << Integer.SIZE | delimiters.length(row));
      out.append(lengths, 0, LENGTHS_BYTES);
    }
    return out.build();
  }

  static Vector sortKeys(KernelArguments in) {
    Vector values = in.vector(0);
    long[] descends = in.longs(1);
    int rows = in.rows();
    if (values instanceof LongVector || values instanceof DoubleVector) {
      return wordKeys(RowHashes.words(values), values instanceof DoubleVector, descends, rows);
    }
    TextVectorBuilder out = in.newText();
    for (int row = 0; row < rows; row++) {
      ByteBuffer key = ascendingKey(values, row);
      for (int at = 1; at < key.position() && descends[row] != 0; at++) {
        key.put(at, (byte) ~key.get(at));
      }
      write(key, out);
      out.endRow();
    }
    return out.build();
  }

  private static Vector wordKeys(long[] words, boolean ofDoubles, long[] descends, int rows) {
    byte[] bytes = new byte[(1 + Long.BYTES) * rows];
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      long ascending = ofDoubles && words[row] < 0 ? ~words[row] : words[row] ^ Long.MIN_VALUE;
      int at = (1 + Long.BYTES) * row;
      bytes[at] = 1;
      WORDS.set(bytes, at + 1, descends[row] != 0 ? ~ascending : ascending);
      offsets[row + 1] = at + 1 + Long.BYTES;
    }
    return TextVector.flat(bytes, offsets, null, rows);
  }

  private static ByteBuffer ascendingKey(Vector values, int row) {
    if (values instanceof NumericVector numbers) {
      byte[] number = NumericOrder.key(numbers, row);
      return ByteBuffer.allocate(1 + number.length).put((byte) 1).put(number);
    }
    TextVector text = (TextVector) values;
    return terminated(text, row, ByteBuffer.allocate(2 * text.length(row) + 3).put((byte) 1));
  }

  /** Two zeros end the string, so a zero within it is followed by a one. */
  private static ByteBuffer terminated(TextVector text, int row, ByteBuffer key) {
    for (int at = text.start(row); at < text.end(row); at++) {
      key.put(text.bytes()[at]);
      if (text.bytes()[at] == 0) {
        key.put((byte) 1);
      }
    }
    return key.putShort((short) 0);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Every buffer here is freshly allocated.
  private static void write(ByteBuffer bytes, TextVectorBuilder out) {
    out.extend(bytes.array(), 0, bytes.position());
  }
}
