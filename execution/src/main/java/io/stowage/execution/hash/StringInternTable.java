package io.stowage.execution.hash;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings from 1 up, and keeps one copy of each. */
final class StringInternTable {
  static final int NULL = 0;

  private @Nullable TextEntryBuffer entries;

  /** A hash in the high half and an id in the low; zero if empty. At most half are in use. */
  private long[] slots = new long[32];

  /** Never full, so that even an empty last string starts at a byte that can be prefetched. */
  private byte[] bytes = new byte[64];

  private int[] offsets = new int[16];
  private int count = 1;
  private int longest;

  static int hash(TextVector text, int row) {
    return (int) HashMixer.mix(FastTextHash.of(text.bytes(), text.start(row), text.end(row)));
  }

  /**
   * Writes for each hash the id of a string that has it, or {@link #NULL}, and brings that string
   * into the cache. Slot, offset and bytes each depend on the one before, so each has its own pass.
   */
  void guess(int[] hashes, int rows, int[] ids) {
    int[] next = new int[rows];
    for (int i = 0; i < rows; i++) {
      next[i] = hashes[i] & (slots.length - 1);
    }
    CachePrefetcher.of(slots, 1, next, 0, rows);
    for (int i = 0; i < rows; i++) {
      ids[i] = (int) slots[nextWithHash(next[i], hashes[i])];
    }
    for (int i = 0; i < rows; i++) {
      next[i] = offsets[ids[i]];
    }
    CachePrefetcher.of(bytes, next, 0, rows);
  }

  /** Whether the row's string is the one with this id. */
  boolean isAt(int id, TextVector text, int row) {
    return id != NULL
        && ValueComparators.equal(
            bytes, offsets[id], offsets[id + 1], text.bytes(), text.start(row), text.end(row));
  }

  /** The first slot from this one on that has the hash or is empty. */
  private int nextWithHash(int from, int hash) {
    int slot = from & (slots.length - 1);
    while ((int) (slots[slot] >> 32) != hash && slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** The id of the row's string, or {@link PackedKeyIndex#ABSENT}. */
  int find(TextVector text, int row, int hash) {
    int id = (int) slots[slotOf(text, row, hash)];
    return id == 0 ? PackedKeyIndex.ABSENT : id;
  }

  int insert(TextVector text, int row, int hash) {
    int slot = slotOf(text, row, hash);
    if (slots[slot] != 0) {
      return (int) slots[slot];
    }
    slots[slot] = (long) hash << 32 | count;
    append(text.bytes(), text.start(row), text.length(row));
    if (2 * count > slots.length) {
      rehash();
    }
    return count - 1;
  }

  private int slotOf(TextVector text, int row, int hash) {
    for (int slot = nextWithHash(hash, hash); ; slot = nextWithHash(slot + 1, hash)) {
      int id = (int) slots[slot];
      if (id == 0 || isAt(id, text, row)) {
        return slot;
      }
    }
  }

  private void append(byte[] source, int from, int length) {
    int used = offsets[count];
    if (length >= bytes.length - used) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(used, length + 1), used + used / 2));
    }
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(source, from, bytes, used, length);
    offsets[++count] = used + length;
    longest = Math.max(longest, length);
  }

  private void rehash() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  int lastId() {
    return count - 1;
  }

  /** The length of the longest string. */
  int longest() {
    return longest;
  }

  /** Forgets every string. Their bytes are left to the vectors that still refer to them. */
  void clear() {
    if (count == 1) {
      return;
    }
    longest = 0;
    Arrays.fill(slots, 0);
    bytes = new byte[offsets[count] + offsets[count] / 8 + 1];
    offsets = new int[count + count / 8 + 1];
    count = 1;
    entries = null;
  }

  /** The strings by id. It is the same object until one is added. */
  TextEntryBuffer entries() {
    if (entries == null || entries.count() != count) {
      entries = new TextEntryBuffer(bytes, offsets, count);
    }
    return entries;
  }

  /**
   * The size of the larger array that adding another batch of strings could allocate, while the
   * present one is still in use.
   */
  long growthBytes() {
    return bytes.length - offsets[count] > RowSizeAndCancellationGuard.current().rowBytes()
        ? 0
        : bytes.length + bytes.length / 2L;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length + (long) Integer.BYTES * offsets.length + bytes.length;
  }
}
