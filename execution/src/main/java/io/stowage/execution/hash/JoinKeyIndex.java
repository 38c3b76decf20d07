package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.List;

/**
 * Assigns ids to the distinct keys of a join's build side, whose rows are all known beforehand.
 * After construction it is read-only, and any number of threads may look keys up. NULL equals NULL.
 */
public sealed interface JoinKeyIndex permits PackedJoinKeyIndex, DenseJoinKeyIndex {
  /** What a {@link Lookup} answers for a key that is not there. */
  int ABSENT = PackedKeyIndex.ABSENT;

  /**
   * Indexes at least one row.
   *
   * @param ids receives the id of each row's key; they count from 0 in order of first appearance
   */
  static JoinKeyIndex of(List<DataType> types, Batch keys, int[] ids) {
    if (keys.width() == 1 && keys.column(0) instanceof LongVector key && key.nullCount() == 0) {
      LongVector tight = key.withNulls(null).tight();
      if (DenseJoinKeyIndex.suits(tight)) {
        return new DenseJoinKeyIndex(tight, ids);
      }
    }
    return new PackedJoinKeyIndex(types, keys, ids);
  }

  /** About how much memory it takes to index these keys. */
  static long bytesFor(Batch keys) {
    long bytes = (32L + 24L * keys.width()) * keys.rows();
    for (Vector key : keys.columns()) {
      bytes += key instanceof TextVector text ? text.totalLength() : 0;
    }
    return keys.width() == 0 ? 0 : bytes;
  }

  /** The number of distinct keys. */
  int size();

  long bytes();

  Lookup lookup();

  /** Looks keys up in the index. It may have scratch arrays, so each thread needs its own. */
  interface Lookup {
    /** Writes the id of each row's key, or {@link #ABSENT}. */
    void find(Batch keys, int[] ids);
  }
}
