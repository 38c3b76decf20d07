package io.stowage.worker.output;

import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.CloseableResource;
import java.util.List;

/** The rows of one block of an exchange, in the form in which they were kept or sent. */
public sealed interface BlockRows extends CloseableResource {
  /** A block has at most so many rows, and about {@link Batch#TARGET_BYTES} once it is unpacked. */
  int MOST_ROWS = Batch.TARGET_ROWS;

  int rows();

  /** Some of its columns. The result is closed by itself. */
  BlockRows project(int[] positions);

  /** The batch outlasts this block. */
  Batch toBatch(RowUnpacker unpacker, VectorArena arena);

  /**
   * Pages that this block owns.
   *
   * @param buckets into how many buckets their sender divided all of its rows
   */
  record Packed(List<RowPage> pages, int buckets) implements BlockRows {
    @Override
    public BlockRows project(int[] positions) {
      return new Packed(pages.stream().map(page -> page.project(positions)).toList(), buckets);
    }

    @Override
    public int rows() {
      int rows = 0;
      for (RowPage page : pages) {
        rows += page.rows();
      }
      return rows;
    }

    @Override
    public Batch toBatch(RowUnpacker unpacker, VectorArena arena) {
      pages.forEach(page -> unpacker.add(page, 0, page.rows()));
      return unpacker.take(arena);
    }

    @Override
    public void close() {
      pages.forEach(RowPage::close);
    }
  }

  record Decoded(Batch batch) implements BlockRows {
    @Override
    public BlockRows project(int[] positions) {
      return new Decoded(batch.project(positions));
    }

    @Override
    public int rows() {
      return batch.rows();
    }

    @Override
    public Batch toBatch(RowUnpacker unpacker, VectorArena arena) {
      return batch;
    }

    @Override
    public void close() {}
  }
}
