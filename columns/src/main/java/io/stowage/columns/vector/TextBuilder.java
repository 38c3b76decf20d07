package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Builds a {@link TextVector} with its own copy of each row's bytes. */
public final class TextBuilder extends VectorBuilder {
  private byte[] bytes;
  private int[] offsets;
  private int used;

  public TextBuilder(int capacity) {
    this(capacity, 0);
  }

  public TextBuilder(int capacity, long byteCapacity) {
    super(capacity);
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
      bytes = Arrays.copyOf(bytes, grown(bytes.length, (long) used + length));
    }
    System.arraycopy(source, from, bytes, used, length);
    used += length;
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
  public long retainedBytes() {
    return overheadBytes() + bytes.length + (long) Integer.BYTES * offsets.length;
  }

  @Override
  void appendPresent(Value value) {
    append(((Value.Text) value).value());
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    TextVector text = (TextVector) source;
    if (text.codes() != null) {
      for (int i = 0; i < count; i++) {
        copy(text, from + i, size + i);
      }
      return;
    }
    int[] sourceOffsets = text.entries().offsets();
    int shift = used - sourceOffsets[from];
    extend(text.bytes(), sourceOffsets[from], sourceOffsets[from + count]);
    for (int i = 1; i <= count; i++) {
      offsets[size + i] = sourceOffsets[from + i] + shift;
    }
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    TextVector text = (TextVector) source;
    for (int i = 0; i < count; i++) {
      copy(text, rows[from + i], size + i);
    }
  }

  @Override
  void resize(int newCapacity) {
    offsets = Arrays.copyOf(offsets, newCapacity + 1);
  }

  private void copy(TextVector text, int row, int at) {
    if (!text.isNull(row)) {
      extend(text.bytes(), text.start(row), text.end(row));
    }
    offsets[at + 1] = used;
  }
}
