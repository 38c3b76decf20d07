package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one batch while they wait for their page. They lie as {@code words[word][row]}, so
 * that packing uses vector instructions, in arrays of the {@link PagePool}.
 */
@SuppressWarnings("ArrayRecordComponent")
record PackedBatch(long[][] words, int rows) {
  /** Returns null if a value does not fit the layout. */
  static @Nullable PackedBatch of(Batch batch, RowLayout layout) {
    PackedBatch packed = new PackedBatch(new long[layout.width()][], batch.rows());
    for (int word = 0; word < layout.width(); word++) {
      packed.words[word] = PagePool.take(batch.rows());
      Arrays.fill(packed.words[word], 0, batch.rows(), 0);
    }
    VectorArena scratch = VectorArena.reusing();
    for (int c = 0; c < batch.width(); c++) {
      boolean fits = layout.columns()[c].pack(batch.column(c), packed.words, scratch);
      scratch.recycle();
      if (!fits) {
        packed.release();
        return null;
      }
    }
    return packed;
  }

  Batch unpack(RowLayout layout) {
    List<Vector> vectors = new ArrayList<>();
    for (PackedColumn column : layout.columns()) {
      vectors.add(
          PackedColumn.unpack(
              ColumnParts.of(column, words, rows), TextDictionaryMerger::new, VectorArena.HEAP));
    }
    return Batch.of(rows, vectors);
  }

  void release() {
    for (long[] word : words) {
      PagePool.giveBack(word);
    }
  }

  /** Writes each row to its place in a page. */
  void scatter(int[] places, long[] page) {
    if (words.length == 1) {
      scatterOne(places, page);
    } else if (words.length == 2) {
      scatterTwo(places, page);
    } else {
      for (int word = 0; word < words.length; word += 3) {
        scatterThree(Math.min(word, words.length - 3), places, page);
      }
    }
  }

  private void scatterOne(int[] places, long[] page) {
    long[] packed = words[0];
    for (int i = 0; i < rows; i++) {
      page[places[i]] = packed[i];
    }
  }

  private void scatterTwo(int[] places, long[] page) {
    long[] firsts = words[0];
    long[] seconds = words[1];
    for (int i = 0; i < rows; i++) {
      int at = 2 * places[i];
      page[at] = firsts[i];
      page[at + 1] = seconds[i];
    }
  }

  private void scatterThree(int word, int[] places, long[] page) {
    long[] firsts = words[word];
    long[] seconds = words[word + 1];
    long[] thirds = words[word + 2];
    int width = words.length;
    for (int i = 0; i < rows; i++) {
      int at = width * places[i] + word;
      page[at] = firsts[i];
      page[at + 1] = seconds[i];
      page[at + 2] = thirds[i];
    }
  }
}
