package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns ids to distinct keys, counting from 0 in the order of their first appearance. NULL equals
 * NULL.
 *
 * <p>Keys are bit-packed according to the value ranges seen so far. If the packed range is small it
 * indexes an array directly, and otherwise it is hashed. When a key falls outside the ranges, or
 * the index is full, the table is rebuilt and both choices are made again. Each rebuild at least
 * doubles a range or the capacity, so rebuilds are rare.
 */
public final class GroupIdHashTable {
  /**
   * Beyond this size a caller should spill even if it has memory, to stay within the limits of
   * Java's arrays.
   */
  public static final long LARGEST_BYTES = 1 << 30;

  /** An array this sparse is no larger than the hash table would be. */
  private static final int DIRECT_SLOTS_PER_KEY = 16;

  /** While it fits the cache, a sparser hash table is faster: it has fewer collisions. */
  private static final int SPARSE_UP_TO_KEYS = 1 << 15;

  /**
   * A rebuild first unpacks every key. For up to this many key columns, that needs no more memory
   * than the old index frees.
   */
  private static final int FEW_KEYS = 3;

  private final int keyCount;
  private final HashKeyEncoder lanes;
  private KeyBitPacker packer = new KeyBitPacker(new KeyMinMaxRange[0], new int[0], false);
  private PackedKeyIndex index = new DirectArrayKeyIndex(0);

  /** The bits that each lane has been found to need. */
  private int[] bits = new int[0];

  private long[][] stored = new long[1][0];
  private long[][] words = new long[1][0];
  private int[] ids = new int[0];
  private int size;

  public GroupIdHashTable(List<DataType> types) {
    keyCount = types.size();
    lanes = HashKeyEncoder.of(types);
  }

  public int size() {
    return size;
  }

  /** Each row's id, in an array that the next call reuses and that may be longer than the batch. */
  public int[] insert(Batch keys) {
    int rows = keys.rows();
    if (rows == 0) {
      return ids;
    }
    long[][] values = lanes.encode(keys);
    if (stored[0].length == 0 || !index.holds(size + rows) || !pack(values, rows)) {
      reorganize(values, rows);
      pack(values, rows);
    }
    if (size + rows > stored[0].length) {
      Arrays.setAll(stored, word -> Arrays.copyOf(stored[word], size + Math.max(size, 2 * rows)));
    }
    if (ids.length < rows) {
      ids = new int[rows];
    }
    size = index.insert(words, rows, ids, stored, size);
    return ids;
  }

  /** The keys with these ids. Text among them refers to all of the table's, until compacted. */
  public Batch keys(int from, int to) {
    return lanes.decode(packer.unpack(stored, from, to), to - from);
  }

  /** Removes every key, but keeps the arrays and the packing for more keys of the same kind. */
  public void clear() {
    index.clear();
    lanes.clear();
    size = 0;
  }

  public long bytes() {
    return index.bytes() + lanes.bytes() + (long) Long.BYTES * stored.length * stored[0].length;
  }

  /** About the most memory that it takes while this many rows are inserted. */
  public long bytesWith(int rows) {
    long unpacked = (long) Long.BYTES * size * Math.max(0, keyCount - FEW_KEYS);
    long grown =
        size + rows > stored[0].length && stored.length > 1
            ? (long) Long.BYTES * stored.length * size
            : 0;
    return bytes()
        + (index.holds(size + rows) ? 0 : index.bytes())
        + lanes.growthBytes()
        + unpacked
        + grown;
  }

  private boolean pack(long[][] values, int rows) {
    words = packer.allocateWords(words, rows);
    return packer.pack(values, rows, words);
  }

  private void reorganize(long[][] incoming, int rows) {
    long[][] held = size == 0 ? incoming : packer.unpack(stored, 0, size);
    KeyMinMaxRange[] ranges = new KeyMinMaxRange[incoming.length];
    bits = Arrays.copyOf(bits, ranges.length);
    for (int lane = 0; lane < ranges.length; lane++) {
      ranges[lane] =
          KeyMinMaxRange.of(held[lane], size).union(KeyMinMaxRange.of(incoming[lane], rows));
      int outgrown = stored[0].length > 0 && !packer.fits(lane, ranges[lane]) ? 1 : 0;
      bits[lane] = Math.clamp(bits[lane] + outgrown, ranges[lane].bits(), Long.SIZE);
    }
    int keys = size + rows;
    int total = Arrays.stream(bits).sum();
    boolean direct = total < Integer.SIZE - 3 && 1L << total <= (long) DIRECT_SLOTS_PER_KEY * keys;
    packer = new KeyBitPacker(ranges, bits, !direct);
    stored = packer.allocateWords(stored, stored[0].length);
    packer.pack(held, size, stored);
    index =
        direct
            ? new DirectArrayKeyIndex(total)
            : LinearProbingIndex.of(keys <= SPARSE_UP_TO_KEYS ? 2 * keys : keys, packer.words());
    index.insert(stored, size, new int[size], stored, 0);
  }
}
