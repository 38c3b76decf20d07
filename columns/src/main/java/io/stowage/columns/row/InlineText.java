package io.stowage.columns.row;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextChunks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Short text that lies in the row: its length, and its bytes in chunks of up to eight. */
record InlineText(PackedWholes lengths, List<BitField> chunks) implements PackedColumn {
  static final int LONGEST = 4 * Long.BYTES;

  static Optional<PackedColumn> plan(
      List<TextVector> parts, @Nullable PackedWholes formerLengths, BitFieldAllocator fields) {
    ValueGrid grid = new ValueGrid();
    if (formerLengths != null && !formerLengths.isAllNull()) {
      grid.include(formerLengths.base(), formerLengths.base() + formerLengths.maxCode(), 1);
    }
    VectorArena scratch = VectorArena.reusing();
    for (TextVector part : parts) {
      TextChunks text = TextChunks.of(part, scratch);
      scratch.recycle();
      if (text.longest() > LONGEST) {
        return Optional.empty();
      }
      includeLengths(text, grid);
    }
    List<BitField> chunks = new ArrayList<>();
    for (long left = grid.max(); left > 0; left -= Long.BYTES) {
      chunks.add(fields.allocate(Byte.SIZE * (int) Math.min(left, Long.BYTES)));
    }
    boolean nullable = PackedWholes.needsFlag(parts, formerLengths);
    return Optional.of(
        new InlineText(PackedWholes.plan(grid.fillGaps(), nullable, fields), chunks));
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    int rows = part.size();
    TextChunks text = TextChunks.of((TextVector) part, scratch);
    if (!lengths.pack(
        LongVector.coded(text.lengths(), 0, 1, text.longest(), part.nulls(), rows, scratch),
        includeLengths(text, new ValueGrid()),
        words)) {
      return false;
    }
    long[] chunk = scratch.longs(rows);
    for (int number = 0; number * Long.BYTES < text.longest(); number++) {
      text.read(number * Long.BYTES, chunk);
      chunks.get(number).pack(chunk, rows, words);
    }
    return true;
  }

  private static ValueGrid includeLengths(TextChunks text, ValueGrid grid) {
    if (text.shortest() <= text.longest()) {
      grid.include(text.shortest(), text.longest(), 1);
    }
    return grid;
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return lengths.countPresent(rows) * (type.width() + lengths.base()) + lengths.codes().sum(rows);
  }

  static TextVector unpack(ColumnParts<InlineText> parts) {
    int size = parts.rows();
    VectorArena scratch = VectorArena.reusing();
    int[] lengths = scratch.ints(size);
    parts.forEach(
        (part, from, to) ->
            part.lengths
                .codes()
                .unpack(parts.words(), from, to, (int) part.lengths.base(), 1, lengths));
    boolean[] nulls = PackedWholes.unpackNulls(parts.map(InlineText::lengths), VectorArena.HEAP);
    int count = 1;
    for (InlineText part : parts.columns()) {
      count = Math.max(count, part.chunks.size());
    }
    long[][] chunks = new long[count][];
    Arrays.setAll(chunks, number -> unpackChunk(parts, number, scratch.longs(size)));
    int[] offsets = offsets(lengths, nulls, size);
    byte[] bytes = TextChunks.join(chunks, offsets, size);
    scratch.recycle();
    return TextVector.flat(bytes, offsets, nulls, size);
  }

  private static int[] offsets(int[] lengths, boolean @Nullable [] nulls, int size) {
    int[] offsets = new int[size + 1];
    for (int row = 0, end = 0; row < size; row++) {
      end += lengths[row] & ((nulls != null && nulls[row] ? 1 : 0) - 1);
      offsets[row + 1] = end;
    }
    return offsets;
  }

  private static long[] unpackChunk(ColumnParts<InlineText> parts, int number, long[] into) {
    parts.forEach(
        (part, from, to) -> {
          BitField field = number < part.chunks.size() ? part.chunks.get(number) : BitField.NONE;
          field.unpack(parts.words(), from, to, 0, 1, into);
        });
    return into;
  }
}
