package io.stowage.columns.row;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Text of few different values, as codes into a small dictionary that goes with the page. */
record CodedText(PackedWholes codes, TextEntryBuffer dictionary) implements PackedColumn {
  private static final int MOST_ENTRIES = 256;

  /** Each slice of the page that is sent carries the whole dictionary, so it must stay small. */
  private static final int MOST_BYTES = 4096;

  private static final int FEWEST_ROWS_PER_ENTRY = 32;

  static Optional<PackedColumn> plan(
      List<TextVector> parts, @Nullable CodedText former, BitFieldAllocator fields) {
    int rows = parts.stream().mapToInt(Vector::size).sum();
    int mostEntries = Math.clamp(rows / FEWEST_ROWS_PER_ENTRY, 1, MOST_ENTRIES);
    TextDictionaryMerger merger = new TextDictionaryMerger();

    if (former != null) {
      merger.add(former.dictionary);
    }
    for (TextVector part : parts) {
      if (part.codes() == null || !isSmall(part.entries(), mostEntries)) {
        return Optional.empty();
      }
      merger.add(part.entries());
    }
    if (!isSmall(merger.dictionary(), mostEntries)) {
      return former == null ? Optional.empty() : plan(parts, null, fields);
    }
    ValueGrid grid = new ValueGrid();
    grid.include(0, merger.entries() - 1L, 1);
    return Optional.of(
        new CodedText(
            PackedWholes.plan(
                grid, PackedWholes.needsFlag(parts, former == null ? null : former.codes), fields),
            merger.dictionary()));
  }

  private static boolean isSmall(TextEntryBuffer entries, int mostEntries) {
    return entries.count() <= mostEntries
        && entries.offsets()[entries.count()] - entries.offsets()[0] <= MOST_BYTES;
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    TextVector text = (TextVector) part;
    int[] own = text.codes();
    if (own == null || !isSmall(text.entries(), MOST_ENTRIES)) {
      return false;
    }
    TextDictionaryMerger merger = new TextDictionaryMerger();
    merger.add(dictionary);
    int[] recoded = merger.add(text.entries());
    int[] ofRow =
        isIdentity(recoded) ? own : ArrayGathers.gather(recoded, own, text.size(), scratch);
    return codes.pack(
        LongVector.coded(ofRow, 0, 1, merger.entries(), text.nulls(), text.size(), scratch),
        words,
        scratch);
  }

  private static boolean isIdentity(int[] recoded) {
    int moved = 0;
    for (int code = 0; code < recoded.length; code++) {
      moved |= recoded[code] ^ code;
    }
    return moved == 0;
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    int[] offsets = dictionary.offsets();
    int present = codes.countPresent(rows);
    long length = -(long) (rows.count() - present) * (offsets[1] - offsets[0]);
    for (int row = 0; row < rows.count(); row++) {
      int code = (int) codes.codes().get(rows, row);
      length += offsets[code + 1] - offsets[code];
    }
    return (long) present * type.width() + length;
  }

  /** Dictionaries that were sent are equal without being the same object. */
  @Override
  public boolean equals(@Nullable Object other) {
    int count = dictionary.count();
    int length = dictionary.offsets()[count];
    return other instanceof CodedText(PackedWholes theirCodes, TextEntryBuffer theirs)
        && codes.equals(theirCodes)
        && Arrays.equals(
            dictionary.offsets(), 0, count + 1, theirs.offsets(), 0, theirs.count() + 1)
        && Arrays.equals(dictionary.bytes(), 0, length, theirs.bytes(), 0, length);
  }

  @Override
  public int hashCode() {
    return codes.hashCode();
  }

  static TextVector unpack(
      ColumnParts<CodedText> parts, TextDictionaryMerger merger, VectorArena arena) {
    int[] codes = arena.ints(parts.rows());
    parts.forEach(
        (part, from, to) -> {
          int[] recoded = merger.add(part.dictionary);
          part.codes.codes().unpack(parts.words(), from, to, 0, 1, codes);
          for (int i = isIdentity(recoded) ? to : from; i < to; i++) {
            codes[i] = recoded[codes[i]];
          }
        });
    boolean[] nulls = PackedWholes.unpackNulls(parts.map(CodedText::codes), arena);
    return new TextVector(merger.dictionary(), codes, nulls, parts.rows(), arena);
  }
}
