package io.stowage.columns.vector;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Concatenates text vectors. If they share a dictionary or have small ones, the result is
 * dictionary-encoded too, so that its readers can still work once per entry.
 */
final class TextVectorConcatenator {
  private static final int FEWEST_ROWS_PER_ENTRY = 2;

  private TextVectorConcatenator() {}

  static Vector of(List<TextVector> parts, int size, VectorArena into) {
    IdentityHashMap<TextEntryBuffer, Integer> firstCodes = new IdentityHashMap<>(4);
    List<TextVector> dictionaries = new ArrayList<>();
    long entries = 0;
    for (TextVector part : parts) {
      TextEntryBuffer own = part.entries();
      if (firstCodes.putIfAbsent(own, (int) entries) == null) {
        dictionaries.add(new TextVector(own, null, null, own.count()));
        entries += own.count();
      }
    }
    long length = lengthOf(dictionaries);
    if (dictionaries.size() > 1
        && (entries * FEWEST_ROWS_PER_ENTRY > size || length > VectorBuilder.MAX_ARRAY_LENGTH)) {
      return Vector.copy(parts, new TextVectorBuilder(size, lengthOf(parts)));
    }
    TextEntryBuffer all =
        dictionaries.size() == 1
            ? parts.getFirst().entries()
            : ((TextVector) Vector.copy(dictionaries, new TextVectorBuilder((int) entries, length)))
                .entries();
    int[] codes = into.ints(size);
    int at = 0;
    for (TextVector part : parts) {
      recode(part, Objects.requireNonNull(firstCodes.get(part.entries())), codes, at);
      at += part.size();
    }
    return new TextVector(all, codes, NullMasks.concat(parts, size, into), size, into);
  }

  private static void recode(TextVector part, int firstCode, int[] codes, int at) {
    if (part.codes() != null) {
      System.arraycopy(part.codes(), 0, codes, at, part.size());
      for (int i = at, end = firstCode == 0 ? at : at + part.size(); i < end; i++) {
        codes[i] += firstCode;
      }
      return;
    }
    for (int row = 0; row < part.size(); row++) {
      codes[at + row] = firstCode + part.entry(row);
    }
  }

  private static long lengthOf(List<TextVector> texts) {
    long length = 0;
    for (TextVector text : texts) {
      length += text.totalLength();
    }
    return length;
  }
}
