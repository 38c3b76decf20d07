package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that are the first with their value in their group. Up to 64 different values get
 * a bit in each group, as the hours of a day do. Only further ones need a hash table of pairs.
 */
final class FirstValueMarker {
  private final VectorArena scratch = VectorArena.reusing();
  private final GroupIdHashTable pairs;

  /** Numbers the values. It is dropped, between two sets of groups, once they are too many. */
  private @Nullable GroupIdHashTable values;

  private long[] seen = new long[0];

  FirstValueMarker(List<DataType> types) {
    values = new GroupIdHashTable(types);
    pairs =
        new GroupIdHashTable(Stream.concat(Stream.of(DataType.INTEGER), types.stream()).toList());
  }

  /** Writes one for each first row, and zero for the others. */
  void mark(Batch batch, int[] groups, int groupCount, int[] marks) {
    int rows = batch.rows();
    Batch both =
        Batch.of(rows, LongVector.coded(groups, 0, 1, groupCount, null, rows, scratch))
            .beside(batch);
    if (values == null) {
      markNewKeys(pairs, both, marks, 0);
    } else {
      seen = groupCount <= seen.length ? seen : Arrays.copyOf(seen, 2 * groupCount);
      int[] ids = values.insert(batch);
      markByBits(ids, groups, rows, marks);
      if (values.size() > Long.SIZE) {
        int[] others = IntStream.range(0, rows).filter(row -> ids[row] >= Long.SIZE).toArray();
        int[] theirMarks = scratch.ints(others.length);
        markNewKeys(pairs, both.select(others, others.length), theirMarks, 0);
        for (int i = 0; i < others.length; i++) {
          marks[others[i]] = theirMarks[i];
        }
      }
    }
    scratch.recycle();
  }

  /** Forgets all groups, of which there are so many. */
  void clear(int groupCount) {
    pairs.clear();
    Arrays.fill(seen, 0, Math.min(groupCount, seen.length), 0);
    values = values == null || values.size() > Long.SIZE ? null : values;
  }

  /** Inserts keys, and writes from {@code marks[at]} on whether each was new. */
  static void markNewKeys(GroupIdHashTable table, Batch keys, int[] marks, int at) {
    int newest = table.size() - 1;
    int[] ids = table.insert(keys);
    for (int row = 0, rows = keys.rows(); row < rows; row++) {
      int id = ids[row];
      marks[at + row] = (newest - id) >>> 31;
      newest = Math.max(newest, id);
    }
  }

  private void markByBits(int[] ids, int[] groups, int rows, int[] marks) {
    long[] bits = seen;
    for (int row = 0; row < rows; row++) {
      int id = ids[row];
      int group = groups[row];
      long before = bits[group];
      bits[group] = before | (long) ((id - Long.SIZE) >>> 31) << id;
      marks[row] = (int) (~before >>> id) & 1;
    }
  }
}
