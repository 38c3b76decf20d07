package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.execution.hash.GroupTable;
import io.stowage.execution.operator.Columns;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.List;
import java.util.stream.Stream;

/** Numbers an aggregate's groups by the keys that tell them apart, and keeps the others beside. */
final class GroupKeys {
  private final int[] telling;
  private final int[] dependent;

  /** Where each key is among the telling ones followed by the dependent ones. */
  private final int[] restored;

  private final GroupTable table;
  private final BatchBuilder firstRows;

  GroupKeys(Aggregate aggregate) {
    List<Column> keys = aggregate.keys();
    telling = Columns.positions(aggregate.telling(), keys);
    dependent = Columns.positions(aggregate.dependent(), keys);
    restored =
        Columns.positions(
            keys,
            Stream.concat(aggregate.telling().stream(), aggregate.dependent().stream()).toList());
    table = new GroupTable(Columns.types(aggregate.telling()));
    firstRows = new BatchBuilder(Columns.types(aggregate.dependent()), 0);
  }

  /** As {@link GroupTable#insert}, for a batch of all the keys. */
  int[] insert(Batch keys) {
    int known = table.size();
    int[] groups = table.insert(keys.project(telling));
    int added = table.size() - known;
    if (dependent.length > 0 && added > 0) {
      int[] rows = new int[added];
      for (int row = 0, found = 0; found < added; row++) {
        rows[found] = row;
        found += groups[row] == known + found ? 1 : 0;
      }
      firstRows.appendRange(keys.project(dependent).select(rows, added), 0, added);
    }
    return groups;
  }

  int size() {
    return table.size();
  }

  Batch keys(int from, int to) {
    Batch told = table.keys(from, to);
    return dependent.length == 0
        ? told
        : told.beside(firstRows.build().slice(from, to)).project(restored);
  }

  long bytesWith(int rows) {
    return table.bytesWith(rows) + firstRows.retainedBytes();
  }
}
