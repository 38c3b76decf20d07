package io.stowage.execution.hash;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextChunks;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.VectorArena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Encodes text so that a short one lies in the key, and needs no table: one lane has its length,
 * and the others its bytes. For a longer text the first lane is {@link #FIRST_ID} plus its id in a
 * {@link StringInternTable}, and the others are zero.
 */
final class ShortTextLanes {
  static final int CHUNKS = 3;
  static final int FIRST_ID = CHUNKS * Long.BYTES + 1;

  private ShortTextLanes() {}

  /** Appends the lanes. {@code interner} finds the ids of texts that are too long. */
  static void encode(
      TextVector text,
      Function<TextVector, int[]> interner,
      List<LongVector> lanes,
      VectorArena arena) {
    int rows = text.size();
    TextChunks all = TextChunks.of(text, arena);
    int[] lengths = all.lengths();
    int[] tooLong = arena.ints(rows);
    int longRows = 0;
    for (int row = 0; all.longest() >= FIRST_ID && row < rows; row++) {
      tooLong[longRows] = row;
      longRows += (FIRST_ID - 1 - lengths[row]) >>> 31;
    }
    List<LongVector> chunks = new ArrayList<>(CHUNKS);
    for (int skipped = 0; skipped < CHUNKS * Long.BYTES; skipped += Long.BYTES) {
      if (skipped >= all.longest() || longRows == rows) {
        chunks.add(LongVector.constant(0, rows));
        continue;
      }
      long[] chunk = arena.longs(rows);
      all.read(skipped, chunk);
      for (int i = 0; i < longRows; i++) {
        chunk[tooLong[i]] = 0;
      }
      chunks.add(new LongVector(chunk, null, rows, arena));
    }
    if (longRows > 0) {
      int[] ids = interner.apply(text.gather(tooLong, longRows, arena));
      for (int i = 0; i < longRows; i++) {
        lengths[tooLong[i]] = FIRST_ID + ids[i];
      }
    }
    lanes.add(LongVector.coded(lengths, 0, 1, Integer.MAX_VALUE, text.nulls(), rows, arena));
    lanes.addAll(chunks);
  }

  static TextVector decode(LongVector first, List<LongVector> chunks, TextEntryBuffer interned) {
    int rows = first.size();
    int[] ends = interned.offsets();
    long[] lengths = first.values();
    boolean[] nulls = first.nulls();
    int[] offsets = new int[rows + 1];
    int longest = 0;
    for (int row = 0, end = 0; row < rows; row++) {
      int length = nulls != null && nulls[row] ? 0 : (int) lengths[row];
      int id = length - FIRST_ID;
      longest = Math.max(longest, length);
      end = Math.addExact(end, id < 0 ? length : ends[id + 1] - ends[id]);
      offsets[row + 1] = end;
    }
    long[][] used =
        chunks.stream()
            .limit(Math.max(1, Math.ceilDiv(longest, Long.BYTES)))
            .map(LongVector::values)
            .toArray(long[][]::new);
    byte[] bytes = TextChunks.join(used, offsets, rows);
    for (int row = 0; longest >= FIRST_ID && row < rows; row++) {
      int length = offsets[row + 1] - offsets[row];
      if (length >= FIRST_ID) {
        System.arraycopy(
            interned.bytes(), ends[(int) lengths[row] - FIRST_ID], bytes, offsets[row], length);
      }
    }
    return TextVector.flat(bytes, offsets, nulls, rows);
  }
}
