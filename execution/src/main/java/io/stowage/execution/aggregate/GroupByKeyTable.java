package io.stowage.execution.aggregate;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Maps GROUP BY keys to group numbers. Only the keys that determine a group are hashed. Keys that
 * are functionally dependent on those, such as a customer's name beside its id, are stored once per
 * group, from the group's first row.
 */
final class GroupByKeyTable {
  /**
   * This many rows of each batch are examined to see whether equal keys come in runs. If they do,
   * only the first row of each run is looked up.
   */
  private static final int SAMPLED_ROWS = 128;

  private static final int SHORTEST_MEAN_RUN = 3;

  private final int[] determinant;
  private final int[] dependent;

  /**
   * The position of each GROUP BY key in the list of determinant keys followed by dependent keys.
   */
  private final int[] restored;

  private final GroupIdHashTable table;
  private final BatchBuilder firstRows;
  private int[] groups = new int[0];

  /** By the position of each NUMERIC key, unless it is stored and its type declares the scale. */
  private final Map<Integer, GroupKeyScales> scales = new HashMap<>();

  GroupByKeyTable(Aggregate aggregate) {
    List<Column> keys = aggregate.keys();
    determinant = ColumnPositions.positions(aggregate.distinguishingKeys(), keys);
    dependent = ColumnPositions.positions(aggregate.dependent(), keys);
    restored =
        ColumnPositions.positions(
            keys,
            Stream.concat(aggregate.distinguishingKeys().stream(), aggregate.dependent().stream())
                .toList());
    table = new GroupIdHashTable(ColumnPositions.types(aggregate.distinguishingKeys()));
    firstRows = new BatchBuilder(ColumnPositions.types(aggregate.dependent()), 0);
    for (int k = 0; k < keys.size(); k++) {
      if (keys.get(k).type() instanceof NumericType type
          && (restored[k] < determinant.length || type.equalValuesMayDiffer())) {
        scales.put(k, new GroupKeyScales());
      }
    }
  }

  /** As {@link GroupIdHashTable#insert}, for a batch of all the keys. */
  int[] insert(Batch keys) {
    int known = size();
    int[] ids = insertRuns(keys);
    scales.forEach((k, shown) -> shown.add((NumericVector) keys.column(k), ids, known, size()));
    return ids;
  }

  private int[] insertRuns(Batch keys) {
    int rows = keys.rows();
    Batch determinants = keys.project(determinant);
    int sampled = Math.min(rows, SAMPLED_ROWS);
    if (count(determinants.mayChange(sampled)) * SHORTEST_MEAN_RUN > sampled) {
      return insertEach(keys);
    }
    if (groups.length < rows) {
      groups = new int[rows];
    }
    int[] starts = new int[rows];
    int runs = EqualKeyRuns.number(determinants.mayChange(rows), starts, groups);
    spread(insertEach(keys.select(starts, runs)), rows);
    return groups;
  }

  private static int count(boolean[] changes) {
    int count = 0;
    for (boolean change : changes) {
      count += change ? 1 : 0;
    }
    return count;
  }

  /** Replaces each row's run by that run's group. */
  private void spread(int[] groupOfRun, int rows) {
    for (int row = 0; row < rows; row++) {
      groups[row] = groupOfRun[groups[row]];
    }
  }

  private int[] insertEach(Batch keys) {
    int known = table.size();
    int[] ids = table.insert(keys.project(determinant));
    int added = table.size() - known;
    if (dependent.length > 0 && added > 0) {
      firstRows.appendRange(
          keys.project(dependent).select(firstRowsOf(ids, known, added), added), 0, added);
    }
    return ids;
  }

  private static int[] firstRowsOf(int[] ids, int firstId, int count) {
    int[] rows = new int[count];
    for (int row = 0, found = 0; found < count; row++) {
      rows[found] = row;
      found += ids[row] == firstId + found ? 1 : 0;
    }
    return rows;
  }

  void clear() {
    table.clear();
    firstRows.take();
    scales.values().forEach(GroupKeyScales::clear);
  }

  int size() {
    return table.size();
  }

  /** See {@link GroupIdHashTable#keysPerBatch}. */
  int keysPerBatch(long otherBytes) {
    return table.keysPerBatch(otherBytes + (long) Long.BYTES * dependent.length);
  }

  Batch keys(int from, int to, VectorArena arena) {
    Batch determinants = table.keys(from, to, arena);
    Batch keys =
        dependent.length == 0
            ? determinants
            : determinants.beside(firstRows.build().slice(from, to)).project(restored);
    if (scales.isEmpty()) {
      return keys;
    }
    List<Vector> columns = new ArrayList<>(keys.columns());
    scales.forEach((k, shown) -> columns.set(k, shown.show((NumericVector) columns.get(k), from)));
    return Batch.of(to - from, columns);
  }

  /** See {@link GroupKeyScales#widenedBytes}. */
  long widenedBytes() {
    return scales.values().stream().mapToLong(GroupKeyScales::widenedBytes).sum();
  }

  long bytesWith(int rows) {
    // A builder doubles when it is full.
    return table.bytesWith(rows)
        + 2 * firstRows.retainedBytes()
        + 2 * scales.values().stream().mapToLong(GroupKeyScales::bytes).sum();
  }
}
