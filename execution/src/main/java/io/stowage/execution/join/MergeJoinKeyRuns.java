package io.stowage.execution.join;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import org.jspecify.annotations.Nullable;

/** A batch of sorted rows, cut into runs of equal keys. */
final class MergeJoinKeyRuns {
  final Batch rows;
  final Batch keys;

  /** True at each run's first row. */
  final boolean[] changes;

  /** Each run's first row, and then the number of rows. */
  final int[] starts;

  final int count;

  MergeJoinKeyRuns(Batch rows, int keyCount) {
    this.rows = rows;
    keys = JoinInputProjection.keys(rows, keyCount);
    changes = EqualKeyRuns.changes(keys);
    starts = new int[rows.rows() + 1];
    count = UnpairedRowOutputMode.MATCHED.choose(changes, 0, changes.length, starts);
    starts[count] = rows.rows();
  }

  static @Nullable MergeJoinKeyRuns read(BatchOperator input, int keyCount) {
    Batch batch = input.next();
    return batch == null ? null : new MergeJoinKeyRuns(batch, keyCount);
  }

  boolean areSingleRows() {
    return count == rows.rows();
  }

  Batch slice(int fromRun, int toRun) {
    return rows.slice(starts[fromRun], starts[toRun]);
  }
}
