package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits and combines batches into pages of a reasonable size. A batch that already has such a size
 * is not copied.
 */
final class PageAssembler {
  private static final int PAGE_ROWS = Batch.TARGET_ROWS;

  /**
   * The most that a decoded page may take in all its fields together, unless it has only one row.
   */
  private static final int PAGE_BYTES = Batch.TARGET_BYTES;

  private final List<DataType> types;
  private final Consumer<Batch> pages;
  private @Nullable BatchBuilder pending;
  private long pendingBytes;

  /** The consumer must not keep a page's vectors. */
  PageAssembler(List<DataType> types, Consumer<Batch> pages) {
    this.types = types;
    this.pages = pages;
  }

  void add(Batch batch) {
    for (int from = 0; from < batch.rows(); from += PAGE_ROWS) {
      BatchSplitter.of(batch.slice(from, Math.min(batch.rows(), from + PAGE_ROWS)))
          .forEachRemaining(this::addSlice);
    }
  }

  private void addSlice(Batch chunk) {
    int rows = chunk.rows();
    long bytes = bytesOf(chunk);
    if (pending != null
        && (pending.rows() + rows > PAGE_ROWS || pendingBytes + bytes > PAGE_BYTES)) {
      emit(pending);
    }
    if ((pending == null || pending.rows() == 0)
        && (rows > PAGE_ROWS / 2 || bytes > PAGE_BYTES / 2)) {
      pages.accept(chunk);
      return;
    }
    pending = pending == null ? new BatchBuilder(types, rows) : pending;
    pending.appendRange(chunk, 0, rows);
    pendingBytes += bytes;
  }

  /** Passes on the last page, and frees all memory. */
  void flush() {
    if (pending != null) {
      emit(pending);
      pending = null;
    }
  }

  /**
   * The builder's arrays are in the cache and have the right size, so they serve the next page too.
   */
  private void emit(BatchBuilder builder) {
    if (builder.rows() > 0) {
      pages.accept(builder.build());
    }
    builder.clear();
    pendingBytes = 0;
  }

  long retainedBytes() {
    return pending == null ? 0 : pending.retainedBytes();
  }

  /**
   * Computes the exact size, because an estimate that is too high would leave small pages in the
   * file permanently.
   */
  private static long bytesOf(Batch batch) {
    long bytes = 0;
    for (int c = 0; c < batch.width(); c++) {
      bytes +=
          batch.column(c) instanceof TextVector text
              ? text.totalLength() + (long) Integer.BYTES * text.size()
              : (long) Long.BYTES * batch.rows();
    }
    return bytes;
  }
}
