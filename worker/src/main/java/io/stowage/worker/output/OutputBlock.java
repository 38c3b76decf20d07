package io.stowage.worker.output;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataSize;
import io.stowage.storage.disk.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says where the rows of one block of a task output are. Any thread may read it. */
public sealed interface OutputBlock {
  DataSize measure();

  /** About how large it is where it lies. */
  int bytes();

  /** Fails if the output has been released. */
  BlockRows open();

  default Batch read(RowUnpacker unpacker, VectorArena arena) {
    try (BlockRows rows = open()) {
      return rows.toBatch(unpacker, arena);
    }
  }

  /**
   * Its bytes for a link, at about this level, or lightly coded if there is none. Rows that will be
   * grouped then stay packed, so that their reader finds them in buckets.
   */
  byte[] encode(ShuffleBlockCodec codec, Optional<CodingLevel> level);

  /** Slices of pages. They are encoded only when they are sent, and anew for each reader. */
  final class InPages implements OutputBlock {
    /** Each slice of packed rows carries its layout, so thinner ones are merged and encoded. */
    private static final int FEWEST_PACKED_ROWS = 256;

    record Slice(HeldPage page, int from, int to) {}

    private final List<Slice> slices;
    private final ColumnSelection selection;
    private final int buckets;
    private final DataSize measure;

    InPages(List<Slice> slices, ColumnSelection selection, int buckets, DataSize measure) {
      this.slices = List.copyOf(slices);
      this.selection = selection;
      this.buckets = buckets;
      this.measure = measure;
    }

    @Override
    public DataSize measure() {
      return measure;
    }

    @Override
    public int bytes() {
      long bytes = 0;
      for (Slice slice : slices) {
        bytes += slice.page().bytes() * (slice.to() - slice.from()) / slice.page().rows();
      }
      // A page's average says little about a few long texts in it.
      boolean isLong = measure.bytes() > Batch.TARGET_BYTES / 2;
      return (int) (isLong ? measure.bytes() : Math.min(bytes + 1, measure.bytes()));
    }

    @Override
    public BlockRows.Packed open() {
      List<RowPage> views = new ArrayList<>(slices.size());
      for (Slice slice : slices) {
        try (RowPage page = slice.page().open(selection.positions())) {
          views.add(page.slice(slice.from(), slice.to()));
        }
      }
      return new BlockRows.Packed(views, buckets);
    }

    @Override
    public byte[] encode(ShuffleBlockCodec codec, Optional<CodingLevel> level) {
      try (BlockRows.Packed rows = open()) {
        return level.isEmpty()
                && codec.isForGrouping()
                && selection.isComplete()
                && measure.rows() >= (long) FEWEST_PACKED_ROWS * slices.size()
            ? ShuffleBlockCodec.encodePacked(rows)
            : codec.encode(rows, level.orElse(CodingLevel.FAST));
      }
    }
  }

  /** An encoded block on disk, which is usually sent as it lies. */
  final class Stored implements OutputBlock {
    private final BlockFile file;
    private final ByteRange range;
    private final ColumnSelection selection;
    private final DataSize measure;

    Stored(BlockFile file, ByteRange range, ColumnSelection selection, DataSize measure) {
      this.file = file;
      this.range = range;
      this.selection = selection;
      this.measure = measure;
    }

    /** Leaving columns out reads the block, to measure the others. */
    Stored select(ColumnSelection wanted) {
      return new Stored(
          file,
          range,
          wanted,
          wanted.isComplete() ? measure : decode(file.read(range), wanted).measure(wanted.types()));
    }

    @Override
    public DataSize measure() {
      return measure;
    }

    @Override
    public int bytes() {
      return (int) range.length();
    }

    @Override
    public BlockRows open() {
      return new BlockRows.Decoded(decode(file.read(range), selection));
    }

    @Override
    public byte[] encode(ShuffleBlockCodec codec, Optional<CodingLevel> level) {
      byte[] block = file.read(range);
      CodingLevel wanted = level.orElse(CodingLevel.FAST);
      return selection.isIdentity() && !ShuffleBlockCodec.gainsFrom(block, wanted)
          ? block
          : codec.encode(new BlockRows.Decoded(decode(block, selection)), wanted);
    }

    private static Batch decode(byte[] block, ColumnSelection wanted) {
      var all = (BlockRows.Decoded) new ShuffleBlockCodec(wanted.available()).decode(block);
      return all.batch().project(wanted.positions());
    }
  }
}
