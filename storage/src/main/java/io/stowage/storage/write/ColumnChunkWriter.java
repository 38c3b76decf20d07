package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.codec.PageCodec;
import io.stowage.columns.codec.Prediction;
import io.stowage.columns.codec.Predictor;
import io.stowage.columns.codec.TextDictionary;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ChunkDescriptor;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.statistics.ColumnStatisticsCollector;
import java.util.ArrayList;
import java.util.List;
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
  private final List<byte[]> pages = new ArrayList<>();
  private final List<MinMaxStatistics> bounds = new ArrayList<>();
  private long bufferedBytes;

  ColumnChunkWriter(DataType type, CodingLevel level, ColumnStatisticsCollector statistics) {
    this.type = type;
    this.level = level;
    this.statistics = statistics;
    this.pending = new PendingPage(type);
  }

  PendingPage pending() {
    return pending;
  }

  /** Encodes the pending page, of which {@link PendingPage#finish} has returned {@code stored}. */
  void addPage(Vector stored, @Nullable Predictor predictor, EncodeBuffers buffers) {
    pages.add(PageCodec.encode(stored, level, predictor));
    bufferedBytes += pages.getLast().length + PAGE_OVERHEAD;
    Vector present = buffers.withoutNulls(pending.isCoded() ? pending.values() : stored);
    if (present instanceof NumericVector numbers && !numbers.hasOneScale()) {
      present = numbers.compact();
    }
    Vector distinct = present;
    if (pending.isCoded()) {
      distinct = TextDictionary.usedEntries((TextVector) present);
    } else {
      statistics.candidates(present);
    }
    bounds.add(MinMaxFinder.of(type, distinct, stored.size() - present.size(), present.size()));
    statistics.page(present, bounds.getLast());
  }

  /** The statistics of each page. */
  List<MinMaxStatistics> bounds() {
    return bounds;
  }

  long retainedBytes() {
    return bufferedBytes + pending.retainedBytes();
  }

  ChunkDescriptor writeTo(BufferedFileOutput out, Optional<Prediction> prediction) {
    Optional<ChunkDescriptor.Dictionary> dictionary = Optional.empty();
    if (pending.codedPages() > 0) {
      TextVector entries = pending.entries();
      statistics.candidates(entries);
      ChecksummedRange page = out.writeChecksummed(PageCodec.encode(entries, level, null));
      dictionary =
          Optional.of(new ChunkDescriptor.Dictionary(page, entries.size(), pending.codedPages()));
    }
    List<ChecksummedRange> written = new ArrayList<>();
    pages.forEach(page -> written.add(out.writeChecksummed(page)));
    return new ChunkDescriptor(dictionary, prediction, written);
  }
}
