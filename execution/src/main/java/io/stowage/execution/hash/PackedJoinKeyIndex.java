package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Indexes keys of any types by packing them into words. */
final class PackedJoinKeyIndex implements JoinKeyIndex {
  private static final int DIRECT_SLOTS_PER_ROW = 4;
  private static final int BITMAP_BITS_PER_ROW = 256;

  /**
   * Smaller inputs are sized as if they had this many rows, so that they get a direct index at the
   * cost of a few kilobytes.
   */
  private static final int LEAST_ROWS = 1024;

  private final HashKeyEncoder lanes;
  private final KeyBitPacker packer;
  private final PackedKeyIndex.Searchable index;
  private final @Nullable JoinKeyBloomFilter filter;
  private final int size;
  private final long storedBytes;

  PackedJoinKeyIndex(List<DataType> types, Batch keys, int[] ids) {

    int rows = keys.rows();
    lanes = HashKeyEncoder.of(types);
    List<LongVector> values = lanes.encode(keys, VectorArena.HEAP);
    List<KeyLaneRange> ranges = new ArrayList<>();
    for (LongVector lane : values) {
      ranges.add(new KeyLaneRange());
      ranges.getLast().include(lane);
    }
    packer = new KeyBitPacker(ranges, false);
    long[][] words = new long[packer.words()][rows];
    packer.pack(values, rows, words, VectorArena.HEAP);
    index = indexFor(KeyBitPacker.bitsOf(ranges), words, rows);
    size = index.insert(words, rows, ids, words, 0);
    storedBytes = index instanceof WideKeyHashIndex ? (long) Long.BYTES * words.length * rows : 0;
    filter = index instanceof LinearProbingIndex ? new JoinKeyBloomFilter(words, size) : null;
  }

  private PackedKeyIndex.Searchable indexFor(int bits, long[][] words, int rows) {
    double slotsPerRow = Math.scalb(1.0, bits) / Math.max(rows, LEAST_ROWS);
    if (slotsPerRow <= DIRECT_SLOTS_PER_ROW) {
      return new DirectArrayKeyIndex(bits);
    }
    return slotsPerRow <= BITMAP_BITS_PER_ROW
        ? new BitmapKeyIndex(bits, words[0], rows)
        : LinearProbingIndex.of(Math.max(rows, Math.min(4 * rows, 16 * LEAST_ROWS)), packer);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long bytes() {
    return storedBytes + index.bytes() + lanes.bytes() + (filter == null ? 0 : filter.bytes());
  }

  @Override
  public Lookup lookup() {
    return new PackingLookup();
  }

  private static int countAbsent(int[] ids, int rows) {
    int absent = 0;
    for (int row = 0; row < rows; row++) {
      absent += ids[row] >>> 31;
    }
    return absent;
  }

  private final class PackingLookup implements Lookup {
    private final HashKeyEncoder reader = lanes.reader();
    private final VectorArena scratch = VectorArena.reusing();
    private long[][] words = new long[1][0];

    /**
     * Whether most keys of the last batch were absent. Only then is the Bloom filter worth its
     * cost.
     */
    private boolean mostlyAbsent;

    @Override
    public void find(Batch keys, int[] ids) {
      int rows = keys.rows();
      scratch.recycle();
      List<LongVector> values = reader.encode(keys, scratch);
      words = packer.allocateWords(words, rows);
      boolean allFit = packer.pack(values, rows, words, scratch);
      if (filter != null && mostlyAbsent) {
        filter.find(index, words, rows, ids, scratch);
      } else {
        index.find(words, rows, ids);
      }
      mostlyAbsent = filter != null && 2 * countAbsent(ids, rows) > rows;
      if (!allFit) {
        packer.rejectOutOfRange(values, rows, ids, scratch);
      }
    }
  }
}
