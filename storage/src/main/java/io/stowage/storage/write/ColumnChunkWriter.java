package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.codec.EncodingHistory;
import io.stowage.columns.codec.PageCodec;
import io.stowage.columns.codec.PageValues;
import io.stowage.columns.codec.Prediction;
import io.stowage.columns.codec.Predictor;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ChunkDescriptor;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.statistics.ColumnStatisticsCollector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Encodes one field's pages, and buffers them until their row group is complete. */
final class ColumnChunkWriter {
  /** The heap that a page takes besides its bytes. */
  private static final int PAGE_OVERHEAD = 192;

  private final DataType type;
  private final CodingLevel level;
  private final ColumnStatisticsCollector statistics;
  private final PendingPage pending;
  private final EncodingHistory history = new EncodingHistory();
  private final List<byte[]> pages = new ArrayList<>();
  private final List<MinMaxStatistics> bounds = new ArrayList<>();
  private long bufferedBytes;

  /** The codes whose entries gave the last bounds that are known. */
  private @Nullable CodeRange lastCodes;

  ColumnChunkWriter(DataType type, CodingLevel level, ColumnStatisticsCollector statistics) {
    this.type = type;
    this.level = level;
    this.statistics = statistics;
    this.pending = new PendingPage(type, level);
  }

  PendingPage pending() {
    return pending;
  }

  /** Encodes the pending page, of which {@link PendingPage#finish} has returned {@code stored}. */
  void addPage(Vector stored, @Nullable Predictor predictor, EncodeBuffers buffers) {
    VectorArena scratch = buffers.recycled();
    PageValues page = PageValues.of(stored.drawingFrom(scratch), level, scratch);
    pages.add(PageCodec.encode(page, level, predictor, history));
    bufferedBytes += pages.getLast().length + PAGE_OVERHEAD;
    int nulls = page.nullCount();
    int values = stored.size() - nulls;
    Vector present = page.stored();
    if (values == 0) {
      bounds.add(MinMaxStatistics.unknown(nulls, 0));
    } else if (pending.isCoded()) {
      int[] codes = Objects.requireNonNull(((LongVector) present).codes());
      TextVector text =
          new TextVector(((TextVector) pending.values()).entries(), codes, null, present.size());
      bounds.add(boundsOfCoded(text, nulls, values));
      present = text;
    } else {
      if (present instanceof NumericVector numbers && !numbers.hasOneScale()) {
        present = numbers.slice(0, numbers.size());
      }
      statistics.candidates(present, scratch);
      bounds.add(MinMaxFinder.of(type, present, nulls, values));
    }
    boolean fixedWidth = present instanceof LongVector || present instanceof DoubleVector;
    statistics.page(
        present,
        bounds.getLast(),
        fixedWidth ? (long) values * type.width() : pending.values().weight(type));
  }

  /**
   * The bounds of all entries from the page's least code to its greatest. They are exact for sorted
   * text, and other text mostly has the same codes in every page.
   */
  private MinMaxStatistics boundsOfCoded(TextVector text, int nulls, int values) {
    CodeRange range = CodeRange.of(Objects.requireNonNull(text.codes()), text.size());
    if (range.equals(lastCodes) && bounds.getLast().isKnown()) {
      return new MinMaxStatistics(nulls, values, bounds.getLast().min(), bounds.getLast().max());
    }
    if (range.most() - range.least() >= text.size()) {
      lastCodes = null;
      return MinMaxFinder.of(type, text, nulls, values);
    }
    lastCodes = range;
    TextVector entries = new TextVector(text.entries(), null, null, text.entries().count());
    return MinMaxFinder.of(type, entries.slice(range.least(), range.most() + 1), nulls, values);
  }

  /** The statistics of each page. */
  List<MinMaxStatistics> bounds() {
    return bounds;
  }

  long encodedBytes() {
    return bufferedBytes;
  }

  long retainedBytes() {
    return bufferedBytes + pending.retainedBytes();
  }

  ChunkDescriptor writeTo(BufferedFileOutput out, Optional<Prediction> prediction) {
    Optional<ChunkDescriptor.Dictionary> dictionary = Optional.empty();
    if (pending.codedPages() > 0) {
      TextVector entries = pending.entries();
      statistics.candidates(entries, VectorArena.HEAP);
      ChecksummedRange page = out.writeChecksummed(PageCodec.encode(entries, level, null));
      dictionary =
          Optional.of(new ChunkDescriptor.Dictionary(page, entries.size(), pending.codedPages()));
    }
    List<ChecksummedRange> written = new ArrayList<>();
    pages.forEach(page -> written.add(out.writeChecksummed(page)));
    return new ChunkDescriptor(dictionary, prediction, written);
  }
}
