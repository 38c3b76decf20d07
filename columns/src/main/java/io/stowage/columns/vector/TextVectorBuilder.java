package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Builds a {@link TextVector} with its own copy of each row's bytes. */
public final class TextVectorBuilder extends VectorBuilder {
  /** The most bytes that are allocated in advance for rows that have not been appended yet. */
  private static final int MAX_PREALLOCATED_BYTES = 1 << 18;

  /** A second limit on that allocation, as a multiple of the bytes appended so far. */
  private static final int MAX_PREALLOCATION_FACTOR = 16;

  private final long byteLimit;
  private byte[] bytes;
  private int[] offsets;
  private int used;

  public TextVectorBuilder(int capacity) {
    this(capacity, 0);
  }

  public TextVectorBuilder(int capacity, long byteCapacity) {
    this(capacity, byteCapacity, Long.MAX_VALUE);
  }

  /** A builder that throws {@link TextOverflowException} rather than grow beyond a limit. */
  public TextVectorBuilder(int capacity, long byteCapacity, long byteLimit) {
    super(capacity);
    this.byteLimit = byteLimit;
    bytes = new byte[grown(0, byteCapacity)];
    offsets = new int[capacity + 1];
  }

  public void append(byte[] source, int from, int to) {
    extend(source, from, to);
    endRow();
  }

  public void append(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    append(utf8, 0, utf8.length);
  }

  /** Adds bytes to a row that {@link #endRow} will finish. */
  public void extend(byte[] source, int from, int to) {
    int length = to - from;
    if (length > bytes.length - used) {
      growTo((long) used + length);
    }
    System.arraycopy(source, from, bytes, used, length);
    used += length;
  }

  /** Appends the same bytes to the unfinished row {@code times} times. */
  public void extendRepeatedly(byte[] source, int from, int to, long times) {
    long total = (long) (to - from) * Math.clamp(times, 0, Integer.MAX_VALUE);
    if (total == 0) {
      return;
    }
    if (total > bytes.length - used) {
      growTo(used + total);
    }
    System.arraycopy(source, from, bytes, used, to - from);
    for (long done = (long) to - from; done < total; done *= 2) {
      System.arraycopy(bytes, used, bytes, used + (int) done, (int) Math.min(done, total - done));
    }
    used += (int) total;
  }

  private void growTo(long needed) {
    if (needed > byteLimit) {
      throw new TextOverflowException();
    }
    bytes = Arrays.copyOf(bytes, (int) Math.min(grown(bytes.length, needed), byteLimit));
  }

  public void endRow() {
    reserve(1);
    offsets[++size] = used;
  }

  @Override
  public void appendNull() {
    super.appendNull();
    offsets[size] = used;
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      TextVector text = (TextVector) source;
      append(text.bytes(), text.start(row), text.end(row));
    }
  }

  @Override
  public TextVector build() {
    return TextVector.flat(bytes, offsets, nulls, size);
  }

  @Override
  public void clear() {
    super.clear();
    used = 0;
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + bytes.length + (long) Integer.BYTES * offsets.length;
  }

  @Override
  void appendPresent(Value value) {
    if (value instanceof Value.Binary binary) {
      byte[] decoded = binary.bytes();
      append(decoded, 0, decoded.length);
    } else {
      append(((Value.Text) value).value());
    }
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    TextVector text = (TextVector) source;
    if (text.codes() != null || text.nulls() != null) {
      int[] rows = new int[count];
      for (int i = 0; i < count; i++) {
        rows[i] = from + i;
      }
      copyRows(text, rows, 0, count);
      return;
    }
    int[] sourceOffsets = text.entries().offsets();
    int shift = used - sourceOffsets[from];
    extend(text.bytes(), sourceOffsets[from], sourceOffsets[from + count]);
    for (int i = 1; i <= count; i++) {
      offsets[size + i] = sourceOffsets[from + i] + shift;
    }
  }

  /** Computes the offsets first, so that the loop that copies the bytes needs no checks. */
  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    TextVector text = (TextVector) source;
    long needed = placeRows(text, rows, from, count);
    if (needed > bytes.length) {
      // Rows yet to come will be about as long as those so far.
      long expected = needed * (offsets.length - 1) / (size + count);
      long most =
          Math.max(needed, Math.min(MAX_PREALLOCATION_FACTOR * needed, MAX_PREALLOCATED_BYTES));
      growTo(Math.clamp(expected + expected / 16, needed, most));
    }
    copyPlaced(text, rows, from, count);
    used = (int) needed;
  }

  /** Writes the rows' offsets, and returns where the last one ends. */
  private long placeRows(TextVector text, int[] rows, int from, int count) {
    int[] ends = offsets;
    int first = size + 1;
    long end = used;
    for (int i = 0; i < count; i++) {
      int row = rows[from + i];
      int length = text.length(row);
      end += text.isNull(row) ? 0 : length;
      ends[first + i] = (int) end;
    }
    return end;
  }

  private void copyPlaced(TextVector text, int[] rows, int from, int count) {
    byte[] source = text.bytes();
    int[] starts = text.entries().offsets();
    int[] codes = text.codes();
    byte[] target = bytes;
    int[] places = offsets;
    for (int i = 0, at = size; i < count; i++, at++) {
      int entry = codes == null ? rows[from + i] : codes[rows[from + i]];
      System.arraycopy(source, starts[entry], target, places[at], places[at + 1] - places[at]);
    }
  }

  @Override
  void resize(int newCapacity) {
    offsets = Arrays.copyOf(offsets, newCapacity + 1);
  }
}
