package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts and joins batches into pages of a fair size. Those that have one pass without a copy. */
final class PageCutter {
  private static final int PAGE_ROWS = Batch.TARGET_ROWS;

  /** Only a page of one row has much more text than this. */
  private static final int PAGE_BYTES = 1 << 20;

  private final List<DataType> types;
  private final Consumer<Batch> pages;
  private @Nullable BatchBuilder pending;
  private long pendingText;

  PageCutter(List<DataType> types, Consumer<Batch> pages) {
    this.types = types;
    this.pages = pages;
  }

  void add(Batch batch) {
    for (int from = 0; from < batch.rows(); from += PAGE_ROWS) {
      addPiece(batch.slice(from, Math.min(batch.rows(), from + PAGE_ROWS)));
    }
  }

  private void addPiece(Batch piece) {
    int rows = piece.rows();
    long text = textBytes(piece);
    if (text > PAGE_BYTES && rows > 1) {
      addPiece(piece.slice(0, rows / 2));
      addPiece(piece.slice(rows / 2, rows));
      return;
    }
    if (pending != null && (pending.rows() + rows > PAGE_ROWS || pendingText + text > PAGE_BYTES)) {
      flush();
    }
    if (pending == null && (rows > PAGE_ROWS / 2 || text > PAGE_BYTES / 2)) {
      pages.accept(piece);
      return;
    }
    pending = pending == null ? new BatchBuilder(types, rows) : pending;
    pending.appendRange(piece, 0, rows);
    pendingText += text;
  }

  void flush() {
    if (pending != null) {
      Batch page = pending.build();
      pending = null;
      pendingText = 0;
      pages.accept(page);
    }
  }

  long retainedBytes() {
    return pending == null ? 0 : pending.retainedBytes();
  }

  private static long textBytes(Batch batch) {
    long bytes = 0;
    for (int c = 0; c < batch.width(); c++) {
      bytes += batch.column(c) instanceof TextVector text ? text.totalLength() : 0;
    }
    return bytes;
  }
}
