package io.stowage.columns.row;

import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Short text that lies in the row: its length, and its bytes in chunks of up to eight. */
record InlineText(PackedWholes lengths, List<BitField> chunks) implements PackedColumn {
  static final int LONGEST = 4 * Long.BYTES;

  static Optional<PackedColumn> plan(List<TextVector> parts, BitFieldAllocator fields) {
    ValueGrid grid = new ValueGrid();
    for (TextVector part : parts) {
      includeLengths(part, grid);
      if (grid.max() > LONGEST) {
        return Optional.empty();
      }
    }
    List<BitField> chunks = new ArrayList<>();
    for (long left = grid.max(); left > 0; left -= Long.BYTES) {
      chunks.add(fields.allocate(Byte.SIZE * (int) Math.min(left, Long.BYTES)));
    }
    return Optional.of(new InlineText(PackedWholes.plan(grid.fillGaps(), parts, fields), chunks));
  }

  private static void includeLengths(TextVector text, ValueGrid grid) {
    int shortest = Integer.MAX_VALUE;
    int longest = -1;
    for (int row = 0; row < text.size(); row++) {
      int length = text.length(row) | -(text.isNull(row) ? 1 : 0);
      shortest = Math.min(shortest, length & Integer.MAX_VALUE);
      longest = Math.max(longest, length);
    }
    if (shortest <= longest) {
      grid.include(shortest, longest, 1);
    }
  }

  @Override
  public void pack(Vector part, long[][] words) {
    TextVector text = (TextVector) part;
    int rows = text.size();
    lengths.nulls().packFlags(text.nulls(), rows, words);
    BitField length = lengths.codes();
    if (length.bits() > 0) {
      long[] into = words[length.word()];
      for (int row = 0; row < rows; row++) {
        into[row] |= ((text.length(row) - lengths.base()) & length.mask()) << length.shift();
      }
    }
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      packChunk(text, chunk * Long.BYTES, chunks.get(chunk), words[chunks.get(chunk).word()]);
    }
    if (text.nulls() != null && lengths.nulls().bits() > 0) {
      lengths.clearWhereNull(length, rows, words);
      chunks.forEach(chunk -> lengths.clearWhereNull(chunk, rows, words));
    }
  }

  private static void packChunk(TextVector text, int skipped, BitField field, long[] into) {
    byte[] bytes = text.bytes();
    long mask = field.mask();
    int shift = field.shift();
    for (int row = 0; row < text.size(); row++) {
      into[row] |=
          (TextChunks.read(bytes, text.start(row) + skipped, text.end(row)) & mask) << shift;
    }
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return lengths.countPresent(rows) * (type.width() + lengths.base()) + lengths.codes().sum(rows);
  }

  static TextVector unpack(ColumnParts<InlineText> parts) {
    int size = parts.rows();
    int[] offsets = new int[size + 1];
    parts.forEach(
        (part, rows, at) ->
            part.lengths.codes().unpack(rows, (int) part.lengths.base(), 1, offsets, at + 1));
    boolean[] nulls = PackedWholes.unpackNulls(parts.map(InlineText::lengths), VectorArena.HEAP);
    for (int row = 0, end = 0; row < size; row++) {
      end += offsets[row + 1] & ((nulls != null && nulls[row] ? 1 : 0) - 1);
      offsets[row + 1] = end;
    }
    // Chunks are written whole, and the next row overwrites what was too much.
    byte[] bytes = new byte[offsets[size] + LONGEST];
    parts.forEach((part, rows, at) -> part.unpackBytes(rows, offsets, at, bytes));
    return TextVector.flat(bytes, offsets, nulls, size);
  }

  private void unpackBytes(RowRange rows, int[] offsets, int at, byte[] bytes) {
    BitField first = chunk(0);
    BitField second = chunk(1);
    BitField third = chunk(2);
    BitField fourth = chunk(3);
    boolean isLong = chunks.size() > 2;
    for (int row = 0; row < rows.count(); row++) {
      int start = offsets[at + row];
      TextChunks.write(bytes, start, first.get(rows, row));
      TextChunks.write(bytes, start + Long.BYTES, second.get(rows, row));
      if (isLong) {
        TextChunks.write(bytes, start + 2 * Long.BYTES, third.get(rows, row));
        TextChunks.write(bytes, start + 3 * Long.BYTES, fourth.get(rows, row));
      }
    }
  }

  private BitField chunk(int number) {
    return number < chunks.size() ? chunks.get(number) : BitField.NONE;
  }
}
