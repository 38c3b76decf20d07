package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Assigns ids to distinct keys, counting from 0 in the order of their first appearance. NULL equals
 * NULL.
 *
 * <p>Keys are bit-packed according to the value ranges seen so far. If the packed range is small it
 * indexes an array directly, and otherwise it is hashed. When a key falls outside the ranges, or
 * the index is full, the table is rebuilt and both choices are made again. Each rebuild about
 * doubles a range or the capacity, so rebuilds are rare.
 */
public final class GroupIdHashTable {
  /**
   * Beyond this size a caller should spill even if it has memory, to stay within the limits of
   * Java's arrays.
   */
  public static final long LARGEST_BYTES = 1 << 30;

  private static final int DIRECT_SLOTS_PER_KEY = 16;

  private final HashKeyEncoder encoder;
  private final List<KeyLaneRange> ranges = new ArrayList<>();
  private final VectorArena scratch = VectorArena.reusing();
  private KeyBitPacker packer = new KeyBitPacker(List.of(), false);
  private PackedKeyIndex index = new DirectArrayKeyIndex(0);
  private long[][] stored = new long[1][0];
  private long[][] words = new long[1][0];
  private int[] ids = new int[0];
  private int size;

  public GroupIdHashTable(List<DataType> types) {
    encoder = HashKeyEncoder.of(types);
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
    List<LongVector> lanes = encoder.encode(keys, scratch);
    boolean full = !index.holds(size + rows);
    if (stored[0].length == 0 || (full && suitsArray(size + rows)) || !pack(lanes, rows)) {
      reorganize(lanes, rows);
      if (!pack(lanes, rows)) {
        throw new IllegalStateException("keys do not fit the ranges that were made for them");
      }
    } else if (full) {
      index = hashIndex(size + rows);
      index.insert(stored, size, new int[size], stored, 0);
    }
    if (size + rows > stored[0].length) {
      Arrays.setAll(stored, word -> Arrays.copyOf(stored[word], size + Math.max(size, 2 * rows)));
    }
    insertPacked(rows);
    scratch.recycle();
    return ids;
  }

  /** The keys with these ids. Text among them refers to all of the table's, until compacted. */
  public Batch keys(int from, int to, VectorArena arena) {
    return encoder.decode(packer.unpack(stored, from, to, arena), to - from, arena);
  }

  /** How many {@link #keys} make a batch, if each has so many bytes beside it. */
  public int keysPerBatch(long otherBytes) {
    return Math.clamp(
        Batch.TARGET_BYTES / (1 + encoder.widestDecoded() + otherBytes), 1, Batch.TARGET_ROWS);
  }

  /** Removes every key, but keeps the arrays and the packing for more keys of the same kind. */
  public void clear() {
    if (size == 0) {
      return;
    }
    index.clear();
    encoder.clear();
    size = 0;
  }

  public long bytes() {
    return index.bytes() + encoder.bytes() + (long) Long.BYTES * stored.length * stored[0].length;
  }

  /** About the most memory that it takes while this many rows are inserted. */
  public long bytesWith(int rows) {
    // A rebuild copies the keys, and growing doubles them.
    int copies = size + rows > stored[0].length ? 2 : 1;
    return bytes()
        + (index.holds(size + rows) ? 0 : grownIndexBytes(size + rows))
        + encoder.growthBytes()
        + (long) Long.BYTES * stored.length * size * copies;
  }

  private long grownIndexBytes(int keys) {
    boolean leavesCache = keys > CachedKeyIndex.MOST_KEYS && index instanceof CachedKeyIndex;
    return index.bytes() * (leavesCache ? 4L * stored.length + 3 : 1);
  }

  private boolean pack(List<LongVector> lanes, int rows) {
    words = packer.allocateWords(words, rows);
    return packer.pack(lanes, rows, words, scratch);
  }

  private void insertPacked(int rows) {
    if (ids.length < rows) {
      ids = new int[rows];
    }
    size = index.insert(words, rows, ids, stored, size);
  }

  private void reorganize(List<LongVector> incoming, int rows) {
    KeyBitPacker former = packer;
    long[][] held = stored;
    int count = size;
    include(incoming, rows);
    forEachBatch(former, held, count, this::include);
    int keys = count + rows;
    int bits = KeyBitPacker.bitsOf(ranges);
    boolean direct = suitsArray(keys);
    packer = new KeyBitPacker(ranges, !direct);
    index = direct ? new DirectArrayKeyIndex(bits) : hashIndex(keys);
    stored = packer.allocateWords(stored, stored[0].length);
    size = 0;
    forEachBatch(
        former,
        held,
        count,
        (lanes, unpacked) -> {
          words = packer.allocateWords(words, unpacked);
          packer.pack(lanes, unpacked, words, VectorArena.HEAP);
          insertPacked(unpacked);
        });
  }

  private PackedKeyIndex hashIndex(int keys) {
    return keys <= CachedKeyIndex.MOST_KEYS && packer.words() <= 2
        ? new CachedKeyIndex(keys)
        : LinearProbingIndex.of(keys, packer);
  }

  private boolean suitsArray(int keys) {
    int bits = KeyBitPacker.bitsOf(ranges);
    return bits < Integer.SIZE - 3 && 1L << bits <= (long) DIRECT_SLOTS_PER_KEY * keys;
  }

  private void include(List<LongVector> lanes, int rows) {
    for (int lane = 0; lane < lanes.size() && rows > 0; lane++) {
      if (lane == ranges.size()) {
        ranges.add(new KeyLaneRange());
      }
      ranges.get(lane).include(lanes.get(lane));
    }
  }

  private static void forEachBatch(
      KeyBitPacker packer, long[][] keys, int count, ObjIntConsumer<List<LongVector>> consumer) {
    VectorArena arena = count > Batch.TARGET_ROWS ? VectorArena.reusing() : VectorArena.HEAP;
    for (int from = 0; from < count; from += Batch.TARGET_ROWS) {
      int to = Math.min(count, from + Batch.TARGET_ROWS);
      arena.recycle();
      consumer.accept(packer.unpack(keys, from, to, arena), to - from);
    }
  }
}
