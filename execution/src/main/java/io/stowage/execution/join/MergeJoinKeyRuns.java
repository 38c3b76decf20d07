package io.stowage.execution.join;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;

/** A batch of sorted rows, cut into runs of equal keys. It is valid as long as those runs are. */
final class MergeJoinKeyRuns {
  final Batch rows;
  final Batch keys;

  /** 1 at each run's first row, and otherwise 0. */
  final int[] marks;

  /** Each run's first row, and then the number of rows. */
  final int[] starts;

  final int count;

  MergeJoinKeyRuns(Batch rows, int keyCount, EqualKeyRuns runs) {
    this.rows = rows;
    keys = JoinInputProjection.keys(rows, keyCount);
    marks = runs.marks();
    starts = runs.starts();
    count = runs.count();
  }

  static MergeJoinKeyRuns find(Batch rows, int keyCount, EqualKeyRuns reused) {
    reused.find(JoinInputProjection.keys(rows, keyCount));
    return new MergeJoinKeyRuns(rows, keyCount, reused);
  }

  boolean areSingleRows() {
    return count == rows.rows();
  }

  Batch slice(int fromRun, int toRun) {
    return rows.slice(starts[fromRun], starts[toRun]);
  }
}
