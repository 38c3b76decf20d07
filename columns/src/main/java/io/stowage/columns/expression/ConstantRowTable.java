package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.stream.IntStream;

/** A hash table of constant rows, none of which has a NULL. */
final class ConstantRowTable {
  private final Vector[] members;
  private final long[] memberHashes;

  /**
   * Each slot holds a member's row plus one, or zero if it is empty. The table is so sparse that
   * most misses hit an empty slot.
   */
  private final int[] slots;

  ConstantRowTable(List<DataType> types, List<List<Value>> rows) {
    Batch constants = Batch.ofRows(types.stream().map(DataType::keyType).toList(), rows);
    members = IntStream.range(0, types.size()).mapToObj(constants::column).toArray(Vector[]::new);
    memberHashes = RowHashes.of(constants);
    slots = new int[Math.max(256, Integer.highestOneBit(rows.size()) * 8)];
    for (int member = 0; member < memberHashes.length; member++) {
      int slot = wrap((int) memberHashes[member]);
      while (slots[slot] != 0) {
        slot = wrap(slot + 1);
      }
      slots[slot] = member + 1;
    }
  }

  /** For each row, the place from 1 of the first member that equals it, or else 0. */
  int[] find(Vector... columns) {
    int size = columns[0].size();
    long[] hashes = columns[0].arena().longs(size);
    RowHashes.fill(Batch.of(size, columns), hashes);
    int[] found = columns[0].arena().ints(size);
    for (int row = 0; row < size; row++) {
      int slot = wrap((int) hashes[row]);
      while (slots[slot] != 0 && !isMember(slots[slot] - 1, columns, row, hashes[row])) {
        slot = wrap(slot + 1);
      }
      found[row] = slots[slot];
    }
    return found;
  }

  /** For each row, 1 if a member equals it, or else 0. */
  int[] contains(Vector... columns) {
    int[] found = find(columns);
    for (int row = 0, size = columns[0].size(); row < size; row++) {
      found[row] = Math.min(found[row], 1);
    }
    return found;
  }

  private boolean isMember(int member, Vector[] columns, int row, long hash) {
    boolean same = memberHashes[member] == hash;
    for (int c = 0; same && c < columns.length; c++) {
      same = KeyEquality.equal(columns[c], row, members[c], member);
    }
    return same;
  }

  private int wrap(int slot) {
    return slot & (slots.length - 1);
  }
}
