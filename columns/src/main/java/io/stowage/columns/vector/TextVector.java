package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A vector of TEXT (as UTF-8) or BYTES. Each row, even a NULL one, refers to an entry. If the
 * vector has codes, row {@code i} refers to entry {@code codes[i]}, and otherwise to entry {@code
 * i}. So reading a dictionary page or gathering rows copies no bytes.
 */
public final class TextVector extends Vector {
  /** Even a few rows keep a dictionary of this size, so that it outlasts a selective filter. */
  private static final int KEPT_DICTIONARY_BYTES = 1024;

  private final TextEntryBuffer entries;
  private final int @Nullable [] codes;

  // Racing readers may each compute the weights, or lose some of the count, which is harmless.
  private @Nullable Weights weights;
  private long rowsWeighed;

  @SuppressWarnings("ArrayRecordComponent")
  private record Weights(int width, byte[] ofRows) {
    static final byte[] NONE = {};
  }

  public TextVector(
      TextEntryBuffer entries, int @Nullable [] codes, boolean @Nullable [] nulls, int size) {
    this(entries, codes, nulls, size, VectorArena.HEAP);
  }

  /** The codes and the NULL flags may be lent, but never the entries. */
  public TextVector(
      TextEntryBuffer entries,
      int @Nullable [] codes,
      boolean @Nullable [] nulls,
      int size,
      VectorArena arena) {
    super(size, nulls, arena);
    Objects.checkFromToIndex(0, size, codes == null ? entries.count() : codes.length);
    this.entries = entries;
    this.codes = codes;
  }

  /** One entry for each row. */
  public static TextVector flat(byte[] bytes, int[] offsets, boolean @Nullable [] nulls, int size) {
    return new TextVector(new TextEntryBuffer(bytes, offsets, size), null, nulls, size);
  }

  public TextEntryBuffer entries() {
    return entries;
  }

  public int @Nullable [] codes() {
    return codes;
  }

  public int entry(int row) {
    return codes == null ? row : codes[row];
  }

  /** The buffer that {@link #start} and {@link #end} point into. */
  public byte[] bytes() {
    return entries.bytes();
  }

  public int start(int row) {
    return entries.offsets()[entry(row)];
  }

  public int end(int row) {
    return entries.offsets()[entry(row) + 1];
  }

  public int length(int row) {
    return end(row) - start(row);
  }

  public String string(int row) {
    return new String(bytes(), start(row), length(row), StandardCharsets.UTF_8);
  }

  /** The length of all rows that are not NULL. */
  public long totalLength() {
    if (codes == null && nulls() == null) {
      return (long) entries.offsets()[size()] - entries.offsets()[0];
    }
    if ((entries.count() <= size() || entries.isDistinct()) && entries.areEquallyLong()) {
      return (long) (size() - nullCount()) * entries.longest();
    }
    int[] lengths = entries.lengthsOfFew();
    if (codes == null || lengths == null) {
      return lengthOfPresent();
    }
    boolean[] nulls = nulls();
    long total = 0;
    int size = size();
    if (nulls == null) {
      for (int row = 0; row < size; row++) {
        total += lengths[codes[row]];
      }
      return total;
    }
    for (int row = 0; row < size; row++) {
      total += lengths[codes[row]] & ((nulls[row] ? 1 : 0) - 1);
    }
    return total;
  }

  /** The {@link #weight} of the first {@code count} of some rows, in a type of this width. */
  long weight(int[] rows, int count, int width) {
    boolean[] nulls = nulls();
    if (entries.areEquallyLong()) {
      return (long) (count - NullMasks.count(nulls, rows, count)) * (width + entries.longest());
    }
    long total = 0;
    byte[] known = shortWeights(count, width);
    if (known.length > 0) {
      for (int i = 0; i < count; i++) {
        total += known[rows[i]] & 0xFF;
      }
      return total;
    }
    int[] offsets = entries.offsets();
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int entry = entry(row);
      total += (width + offsets[entry + 1] - offsets[entry]) & ((isNull(row) ? 1 : 0) - 1);
    }
    return total;
  }

  /**
   * Each row's weight, once twice as many rows have been weighed as there are, as those of a join's
   * build side are. It then takes one load from a small array. Empty before, and for long text.
   */
  private byte[] shortWeights(int wanted, int width) {
    Weights known = weights;
    if (known != null && known.width() == width) {
      return known.ofRows();
    }
    rowsWeighed += wanted;
    if (rowsWeighed <= 2L * size() || width + entries.longest() > 0xFF) {
      return Weights.NONE;
    }
    byte[] ofRows = new byte[size()];
    for (int row = 0; row < ofRows.length; row++) {
      ofRows[row] = (byte) (isNull(row) ? 0 : width + length(row));
    }
    weights = new Weights(width, ofRows);
    return ofRows;
  }

  /** An upper bound on {@link #totalLength}, found without reading each row. */
  public long lengthBound() {
    return codes == null
        ? (long) entries.offsets()[size()] - entries.offsets()[0]
        : (long) size() * entries.longest();
  }

  /** No row is longer than this. */
  public int longestBound() {
    return entries.longest();
  }

  private long lengthOfPresent() {
    long total = 0;
    for (int row = 0; row < size(); row++) {
      total += length(row) & ((isNull(row) ? 1 : 0) - 1);
    }
    return total;
  }

  @Override
  public TextVector withNulls(boolean @Nullable [] replacement) {
    return new TextVector(entries, codes, replacement, size(), arena());
  }

  @Override
  public TextVector gather(int[] rows, int count) {
    return gather(rows, count, arena());
  }

  @Override
  public TextVector gather(int[] rows, int count, VectorArena into) {
    int[] gathered =
        codes == null ? into.copyOf(rows, 0, count) : ArrayGathers.gather(codes, rows, count, into);
    return new TextVector(
        entries, gathered, NullMasks.gather(nulls(), rows, count, into), count, into);
  }

  @Override
  public TextVector slice(int from, int to) {
    return slice(from, to, arena());
  }

  private TextVector slice(int from, int to, VectorArena into) {
    boolean[] nulls = NullMasks.slice(nulls(), from, to);
    return codes == null
        ? flat(bytes(), Arrays.copyOfRange(entries.offsets(), from, to + 1), nulls, to - from)
        : new TextVector(entries, into.copyOf(codes, from, to), nulls, to - from, into);
  }

  @Override
  public TextVector drawingFrom(VectorArena other) {
    return new TextVector(entries, codes, nulls(), size(), other);
  }

  @Override
  public TextVector head(int count) {
    return codes == null
        ? flat(bytes(), entries.offsets(), nulls(), count)
        : new TextVector(entries, codes, nulls(), count, arena());
  }

  @Override
  public TextVector repeat(int row, int count) {
    int[] offsets = {start(row), end(row)};
    TextEntryBuffer one = new TextEntryBuffer(bytes(), offsets, 1);
    return new TextVector(one, new int[count], NullMasks.repeat(isNull(row), count), count);
  }

  /** Copies the rows' bytes out, unless the entries are hardly larger than that copy would be. */
  @Override
  public TextVector compact() {
    long excess = entries.retainedBytes() - 128 - (long) Integer.BYTES * size();
    boolean smallDictionary =
        entries.isDistinct() && entries.retainedBytes() <= KEPT_DICTIONARY_BYTES;
    if (!smallDictionary
        && excess > 0
        && excess > (totalLength() * 9 + (long) Integer.BYTES * size()) / 8) {
      return flatten();
    }
    return lasting();
  }

  @Override
  public TextVector lasting() {
    return needsCopyToKeep(codes == null ? size() : codes.length)
        ? slice(0, size(), VectorArena.HEAP)
        : this;
  }

  /** A copy with one entry for each row, and empty entries for NULLs. */
  public TextVector flatten() {
    TextVectorBuilder builder = new TextVectorBuilder(size(), totalLength());
    builder.appendRange(this, 0, size());
    return builder.build();
  }

  @Override
  public long retainedBytes() {
    long codeBytes = codes == null ? 0 : (long) Integer.BYTES * codes.length;
    return overheadBytes() + entries.retainedBytes() + codeBytes;
  }

  @Override
  public long weight(DataType type) {
    return super.weight(type) + totalLength();
  }

  @Override
  Value presentValue(int row, DataType type) {
    return type.equals(DataType.BYTEA)
            || type.equals(DataType.UUID)
            || type.kind() == DataType.Kind.INTERVAL
            || type.kind() == DataType.Kind.ARRAY
        ? Value.Binary.of(bytes(), start(row), end(row))
        : new Value.Text(string(row));
  }

  @Override
  Vector blank(int count) {
    return new TextVector(TextEntryBuffer.ONE_EMPTY, new int[count], null, count);
  }
}
