package io.stowage.execution.hash;

import io.stowage.columns.vector.TextEntries;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.layout.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings from 1 up, and keeps one copy of each. */
final class TextTable {
  static final int NULL = 0;
  static final int STRIDE = 256;

  private @Nullable TextEntries entries;

  /** A hash in the high half and an id in the low; zero if empty. At most half are in use. */
  private long[] slots = new long[32];

  private byte[] bytes = new byte[64];
  private int[] offsets = new int[16];
  private int count = 1;

  static int hash(TextVector text, int row) {
    return (int) KeyHash.word(text.bytes(), text.start(row), text.end(row));
  }

  /** Brings these hashes' slots into the cache, all at once, by copying them to {@code sink}. */
  void prefetch(int[] hashes, int from, int to, long[] sink) {
    for (int row = from; row < to; row++) {
      sink[row] = slots[hashes[row] & (slots.length - 1)];
    }
  }

  /** The id of the row's string, or {@link Index#ABSENT}. */
  int find(TextVector text, int row, int hash) {
    int id = (int) slots[slotOf(text, row, hash)];
    return id == 0 ? Index.ABSENT : id;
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
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int id = (int) slots[slot];
      if (id == 0
          || ((int) (slots[slot] >> 32) == hash
              && Arrays.equals(
                  bytes,
                  offsets[id],
                  offsets[id + 1],
                  text.bytes(),
                  text.start(row),
                  text.end(row)))) {
        return slot;
      }
    }
  }

  private void append(byte[] source, int from, int length) {
    int used = offsets[count];
    if (length > bytes.length - used) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(used, length), used + used / 2));
    }
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(source, from, bytes, used, length);
    offsets[++count] = used + length;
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

  /** The strings by id. It is the same object until one is added. */
  TextEntries entries() {
    if (entries == null || entries.count() != count) {
      entries = new TextEntries(bytes, offsets, count);
    }
    return entries;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length + (long) Integer.BYTES * offsets.length + bytes.length;
  }
}
