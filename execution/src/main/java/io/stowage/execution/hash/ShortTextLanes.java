package io.stowage.execution.hash;

import io.stowage.columns.row.TextChunks;
import io.stowage.columns.vector.LongVector;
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
    int[] starts = arena.ints(rows);
    int[] lengths = arena.ints(rows);
    int[] tooLong = arena.ints(rows);
    int longRows = 0;
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      starts[row] = text.start(row);
      int length = (text.end(row) - starts[row]) & ((text.isNull(row) ? 1 : 0) - 1);
      int fits = (length - FIRST_ID) >> 31;
      lengths[row] = length & fits;
      longest = Math.max(longest, length & fits);
      tooLong[longRows] = row;
      longRows += 1 + fits;
    }
    List<LongVector> chunks = new ArrayList<>(CHUNKS);
    for (int skipped = 0; skipped < CHUNKS * Long.BYTES; skipped += Long.BYTES) {
      chunks.add(
          skipped < longest
              ? chunk(text.bytes(), starts, lengths, rows, skipped, arena)
              : LongVector.constant(0, rows));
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

  private static LongVector chunk(
      byte[] bytes, int[] starts, int[] lengths, int rows, int skipped, VectorArena arena) {
    long[] chunks = arena.longs(rows);
    for (int row = 0; row < rows; row++) {
      chunks[row] = TextChunks.read(bytes, starts[row] + skipped, starts[row] + lengths[row]);
    }
    return new LongVector(chunks, null, rows, arena);
  }

  static TextVector decode(LongVector first, List<LongVector> chunks, TextEntryBuffer interned) {
    int rows = first.size();
    int[] ends = interned.offsets();
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      int length = first.isNull(row) ? 0 : (int) first.get(row);
      int id = length - FIRST_ID;
      offsets[row + 1] = Math.addExact(offsets[row], id < 0 ? length : ends[id + 1] - ends[id]);
    }
    // Chunks are written whole, and the next row overwrites what was too much.
    byte[] bytes = new byte[offsets[rows] + FIRST_ID];
    LongVector low = chunks.get(0);
    LongVector middle = chunks.get(1);
    LongVector high = chunks.get(2);
    for (int row = 0; row < rows; row++) {
      int start = offsets[row];
      int length = offsets[row + 1] - start;
      if (length < FIRST_ID) {
        TextChunks.write(bytes, start, low.get(row));
        TextChunks.write(bytes, start + Long.BYTES, middle.get(row));
        TextChunks.write(bytes, start + 2 * Long.BYTES, high.get(row));
      } else {
        System.arraycopy(
            interned.bytes(), ends[(int) first.get(row) - FIRST_ID], bytes, start, length);
      }
    }
    return TextVector.flat(bytes, offsets, first.nulls(), rows);
  }
}
