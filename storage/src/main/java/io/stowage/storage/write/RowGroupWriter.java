package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.codec.Prediction;
import io.stowage.columns.codec.PredictionChooser;
import io.stowage.columns.codec.Predictor;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.ChunkDescriptor;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDirectory;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.statistics.ColumnStatisticsCollector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Cuts the rows of one row group into pages, and holds them encoded until the group is written. A
 * page ends where its rows or its bytes reach their limit, and so never where a batch happens to.
 */
final class RowGroupWriter {
  /** The most that a decoded page may take in all its fields together, unless it has one row. */
  private static final int PAGE_BYTES = Batch.TARGET_BYTES;

  private final List<DataType> types;
  private final FileRecipe.RowGroup plan;
  private final EncodeBuffers buffers;
  private final List<ColumnChunkWriter> chunks = new ArrayList<>();
  private final int mostPageRows;
  private List<Optional<Prediction>> predictions = List.of();
  private int rows;
  private int pageRows;

  /** At least the bytes of the pending page's rows, and exactly those if {@link #measuring}. */
  private long pageBytes;

  private boolean measuring;

  RowGroupWriter(
      List<DataType> types,
      FileRecipe.RowGroup plan,
      List<ColumnStatisticsCollector> statistics,
      EncodeBuffers buffers) {
    this.types = types;
    this.plan = plan;
    this.buffers = buffers;
    this.mostPageRows =
        Math.clamp(PAGE_BYTES / Long.BYTES / Math.max(1, types.size()), 1, Batch.TARGET_ROWS);
    for (int field = 0; field < types.size(); field++) {
      chunks.add(new ColumnChunkWriter(types.get(field), plan.level(), statistics.get(field)));
    }
  }

  /** Takes rows from {@code from} on, up to the end of a page, and returns the first one left. */
  int append(Batch batch, int from) {
    int room = Math.min(mostPageRows - pageRows, plan.rows() - rows);
    int end = Math.min(batch.rows(), from + room);
    int to = fit(batch, from, end);
    boolean full = to < end || to - from == room;
    for (int field = 0; field < chunks.size(); field++) {
      chunks.get(field).pending().append(batch.column(field), from, to, full);
    }
    rows += to - from;
    pageRows += to - from;
    if (full) {
      endPage();
    }
    return to;
  }

  /** Returns the end of the rows that fit the page. Ordinary ones are not measured one by one. */
  private int fit(Batch batch, int from, int end) {
    if (!measuring) {
      long rowBound = 0;
      for (int field = 0; field < chunks.size(); field++) {
        rowBound += boundOf(batch.column(field));
      }
      pageBytes += rowBound * (end - from);
      if (pageBytes <= PAGE_BYTES) {
        return end;
      }
      measuring = true;
      Batch earlier =
          Batch.of(pageRows, chunks.stream().map(chunk -> chunk.pending().values()).toList());
      pageBytes = IntStream.range(0, pageRows).mapToLong(row -> bytesOf(earlier, row)).sum();
    }
    for (int row = from; row < end; row++) {
      pageBytes += bytesOf(batch, row);
      if (pageBytes > PAGE_BYTES && pageRows + row > from) {
        return row;
      }
    }
    return end;
  }

  private static long boundOf(Vector column) {
    return switch (column) {
      case TextVector text -> (long) Long.BYTES + text.longestBound();
      case NumericVector numbers when numbers.mayHaveExceptions() ->
          (long) Long.BYTES * numbers.wordsBound();
      default -> Long.BYTES;
    };
  }

  private static long bytesOf(Batch batch, int row) {
    long bytes = (long) Long.BYTES * batch.width();
    for (int field = 0; field < batch.width(); field++) {
      Vector column = batch.column(field);
      if (column instanceof TextVector text && !text.isNull(row)) {
        bytes += text.length(row);
      } else if (column instanceof NumericVector numbers
          && numbers.isExceptional(row)
          && !numbers.isNull(row)) {
        bytes += Long.BYTES * (numbers.words(row) - 1L);
      }
    }
    return bytes;
  }

  private void endPage() {
    List<Vector> stored = new ArrayList<>();
    chunks.forEach(chunk -> stored.add(chunk.pending().finish()));
    if (rows == pageRows) {
      boolean predicts = plan.level().includes(CodingLevel.PREDICTED);
      predictions = PredictionChooser.choose(stored, predicts ? pageRows / 2 : 0);
    }
    for (int field = 0; field < chunks.size(); field++) {
      Predictor predictor =
          predictions
              .get(field)
              .filter(each -> !(stored.get(each.source()) instanceof TextVector))
              .map(each -> each.from(stored.get(each.source())))
              .orElse(null);
      chunks.get(field).addPage(stored.get(field), predictor, buffers);
    }
    var _ = buffers.recycled();
    chunks.forEach(chunk -> chunk.pending().clear());
    pageRows = 0;
    pageBytes = 0;
    measuring = false;
  }

  boolean isFull() {
    return rows == plan.rows();
  }

  boolean isBetweenPages() {
    return pageRows == 0;
  }

  /** The row group as far as it has come. */
  FileRecipe.RowGroup recipe() {
    return new FileRecipe.RowGroup(rows, plan.level());
  }

  long retainedBytes() {
    long bytes = 0;
    for (ColumnChunkWriter chunk : chunks) {
      bytes += chunk.retainedBytes();
    }
    return bytes;
  }

  /** Writes each field's pages, and then their directory. */
  RowGroupDescriptor writeTo(BufferedFileOutput out) {
    if (pageRows > 0) {
      endPage();
    }
    out.expect(chunks.stream().mapToLong(ColumnChunkWriter::encodedBytes).sum());
    List<ChunkDescriptor> written = new ArrayList<>();
    for (int field = 0; field < chunks.size(); field++) {
      written.add(chunks.get(field).writeTo(out, predictions.get(field)));
    }
    List<List<MinMaxStatistics>> bounds = chunks.stream().map(ColumnChunkWriter::bounds).toList();
    return new RowGroupDescriptor(
        rows,
        bounds.stream()
            .map(pages -> pages.stream().reduce(MinMaxStatistics.EMPTY, MinMaxStatistics::plus))
            .toList(),
        out.writeChecksummed(PageDirectory.encode(types, written, bounds)));
  }
}
