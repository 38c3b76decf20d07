package io.stowage.storage.read;

import io.stowage.columns.codec.PageCodec;
import io.stowage.columns.codec.Predictor;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ChunkDescriptor;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one field's pages of one row group, in their order and only on demand. */
final class ColumnChunkReader implements ColumnPages {
  /** The approximate heap size of one page's position and statistics. */
  private static final int PAGE_ENTRY_BYTES = 160;

  private final DataType type;
  private final ChunkDescriptor chunk;
  private final PageDirectory directory;
  private final int position;
  private final FileReadBuffer buffer;
  private final @Nullable ColumnChunkReader source;
  private long readLimit;
  private @Nullable List<MinMaxStatistics> bounds;
  private @Nullable TextVector dictionary;
  private @Nullable Decoded last;

  /** A page as it is stored, which for a coded page is its codes. */
  private record Decoded(int page, VectorArena arena, Vector stored) {}

  /** The {@code source} is the column from which this one is predicted, if any. */
  ColumnChunkReader(
      DataType type,
      ChunkDescriptor chunk,
      PageDirectory directory,
      int position,
      FileReadBuffer buffer,
      @Nullable ColumnChunkReader source) {
    this.type = type;
    this.chunk = chunk;
    this.directory = directory;
    this.position = position;
    this.buffer = buffer;
    this.source = source;
  }

  @Override
  public MinMaxStatistics bounds(int page) {
    if (bounds == null) {
      bounds = directory.bounds(position);
    }
    return bounds.get(page);
  }

  @Override
  public List<ChecksummedRange> restrictTo(int[] pages) {
    List<ChecksummedRange> needed = new ArrayList<>();
    chunk.dictionary().ifPresent(entries -> needed.add(entries.page()));
    for (int page : pages) {
      needed.add(chunk.pages().get(page));
      readLimit = needed.getLast().end();
    }
    if (source != null) {
      needed.addAll(source.restrictTo(pages));
    }
    return needed;
  }

  @Override
  public Vector read(int page, VectorArena arena) {
    if (!chunk.isCoded(page)) {
      return stored(page, arena);
    }
    // The dictionary lies before the pages, and so is read first.
    TextVector entries = dictionary();
    LongVector codes = (LongVector) stored(page, arena);
    return entries.size() == 0
        ? Vector.allNull(type, codes.size())
        : new TextVector(
            entries.entries(), positionsOf(codes, arena), codes.nulls(), codes.size(), arena);
  }

  @Override
  public long retainedBytes() {
    return (long) PAGE_ENTRY_BYTES * chunk.pages().size()
        + (dictionary == null ? 0 : dictionary.retainedBytes());
  }

  private Vector stored(int page, VectorArena arena) {
    if (last == null || last.page != page || !last.arena.equals(arena)) {
      Predictor predictor =
          source != null && holdsNumbers(page) && source.holdsNumbers(page)
              ? chunk.prediction().orElseThrow().from(source.stored(page, arena))
              : null;
      Vector stored =
          PageCodec.decode(
              bytesOf(chunk.pages().get(page)),
              chunk.isCoded(page) ? DataType.BIGINT : type,
              directory.pageRows()[page],
              predictor,
              arena);
      last = new Decoded(page, arena, stored);
    }
    return last.stored;
  }

  private boolean holdsNumbers(int page) {
    return chunk.dictionary().isEmpty() || chunk.isCoded(page);
  }

  private TextVector dictionary() {
    if (dictionary == null) {
      ChunkDescriptor.Dictionary stored = chunk.dictionary().orElseThrow();
      int count = stored.entries();
      TextVector flat =
          (TextVector)
              PageCodec.decode(bytesOf(stored.page()), type, count, null, VectorArena.HEAP);
      TextEntryBuffer entries =
          TextEntryBuffer.dictionary(flat.bytes(), flat.entries().offsets(), count);
      dictionary = new TextVector(entries, null, null, count);
    }
    return dictionary;
  }

  private ByteBuffer bytesOf(ChecksummedRange page) {
    return buffer.verified(page, readLimit).takeBuffer(page.length());
  }

  /** A page that has the dictionary's first two entries has their positions as its codes. */
  private static int[] positionsOf(LongVector page, VectorArena arena) {
    int[] codes = Objects.requireNonNull(page.codes());
    int base = (int) page.base();
    int step = (int) page.step();
    if (base == 0 && step == 1) {
      return codes;
    }
    int rows = page.size();
    int[] positions = arena.ints(rows);
    for (int row = 0; row < rows; row++) {
      positions[row] = base + step * codes[row];
    }
    return positions;
  }
}
