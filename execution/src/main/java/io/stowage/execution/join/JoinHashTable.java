package io.stowage.execution.join;

import io.stowage.columns.route.RowsByPartition;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.JoinKeyIndex;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The hash table of a join: the build rows in memory, with equal keys adjacent, and an index of
 * their keys. It is read-only, so any number of threads may probe it.
 */
final class JoinHashTable {
  private final int keyCount;
  private final Batch rows;
  private final @Nullable JoinKeyIndex index;

  /** Where each key's rows start, after a first entry for absent keys. Empty if keys are unique. */
  private final int[] starts;

  private final long bytes;
  private final JoinSearchIndex searchIndex = new JoinSearchIndex();

  /**
   * Indexes batches of a {@link JoinInputProjection}.
   *
   * @param keysOnly whether probes ask only if a key is there. Their candidates then name no real
   *     row.
   */
  JoinHashTable(List<Column> columns, int keyCount, List<Batch> batches, boolean keysOnly) {
    this.keyCount = keyCount;
    List<DataType> types = ColumnPositions.types(columns);
    if (batches.isEmpty()) {
      rows = Batch.allNull(types, 0);
      index = null;
      starts = new int[0];
      bytes = 0;
      return;
    }
    Batch all = Batch.concat(batches);
    int[] ids = new int[all.rows()];
    index =
        JoinKeyIndex.of(types.subList(0, keyCount), JoinInputProjection.keys(all, keyCount), ids);
    if (keysOnly || index.size() == all.rows()) {
      rows = all;
      starts = new int[0];
    } else {
      RowsByPartition byKey = RowsByPartition.of(ids, index.size());
      rows = all.select(byKey.rows(), all.rows());
      starts = new int[index.size() + 2];
      for (int id = 0; id < index.size(); id++) {
        starts[id + 2] = byKey.end(id);
      }
    }
    bytes =
        all.retainedBytes()
            + index.bytes()
            + (starts.length == 0 ? 0 : (long) Integer.BYTES * (starts.length + all.rows()));
  }

  Batch rows() {
    return rows;
  }

  JoinSearchIndex searchIndex() {
    return searchIndex;
  }

  long bytes() {
    return bytes;
  }

  /** Finds the candidates of probe batches, for one thread. */
  BiConsumer<Batch, JoinMatchCandidates> finder() {
    JoinKeyIndex.Lookup lookup = index == null ? null : index.lookup();
    return (probe, candidates) -> {
      candidates.reserve(probe.rows());
      candidates.atMostOne = starts.length == 0;
      if (lookup == null) {
        Arrays.fill(candidates.first, JoinMatchCandidates.NONE);
        return;
      }
      lookup.find(JoinInputProjection.keys(probe, keyCount), candidates.first);
      if (!candidates.atMostOne) {
        toRanges(candidates.first, candidates.count, probe.rows());
      }
    };
  }

  private void toRanges(int[] first, int[] count, int probeRows) {
    for (int row = 0; row < probeRows; row++) {
      int id = first[row];
      count[row] = starts[id + 2] - starts[id + 1];
      first[row] = starts[id + 1] | (id >> 31);
    }
  }
}
