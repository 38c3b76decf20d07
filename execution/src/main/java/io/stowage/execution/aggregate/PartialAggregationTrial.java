package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * One attempt of a partial aggregation to replace a stretch of input rows by aggregate states that
 * are smaller.
 *
 * <p>Rows cannot be recovered from a state. So at first the trial also buffers its rows, to pass
 * them through if the states turn out larger. Once the states are smaller by more than the next
 * batch could add to them in the worst case, the trial is committed and drops the buffer. From then
 * on it accepts only batches after which the states are certain to be smaller still.
 */
final class PartialAggregationTrial {
  private final InMemoryAggregationTable groups;
  private final List<DataType> types;
  private final int[] keys;
  private final List<DataType> keyTypes;
  private final List<DataType> stateTypes;
  private final List<Batch> bufferedRows = new ArrayList<>();
  private long bufferedBytes;
  private boolean committed;
  private double recentRows;
  private double recentRepeats;
  private DataSize input = DataSize.ZERO;

  /** The measured size of the output rows without their states: row overhead, marker and keys. */
  private long keyWeight;

  /** A trial over batches of the aggregate's {@linkplain Aggregate#inputs inputs}. */
  PartialAggregationTrial(Aggregate aggregate) {
    groups =
        new InMemoryAggregationTable(
            Aggregate.of(aggregate.keys(), aggregate.calls()), aggregate.inputs());
    types = ColumnPositions.types(aggregate.inputs());
    keys = ColumnPositions.positions(aggregate.keys(), aggregate.inputs());
    stateTypes = aggregate.calls().stream().map(AggregateCall::stateType).toList();
    keyTypes = ColumnPositions.types(aggregate.keys());
  }

  /**
   * Adds the batch. Returns false, and adds nothing, if the trial is committed and the batch could
   * make the states larger than the rows.
   */
  boolean offer(Batch batch) {
    DataSize after = input.plus(batch.measure(types));
    if (weightBoundWith(batch) < after.bytes()) {
      committed = true;
      bufferedRows.clear();
      bufferedBytes = 0;
    } else if (committed) {
      return false;
    } else {
      bufferedRows.add(batch.compact());
      bufferedBytes += bufferedRows.getLast().retainedBytes();
    }
    input = after;
    int before = groups.size();
    groups.add(batch);
    recentRows = recentRows / 2 + batch.rows();
    recentRepeats = recentRepeats / 2 + batch.rows() - (groups.size() - before);
    if (groups.size() > before) {
      keyWeight += weightOfKeys(groups.keys(before, groups.size()));
    }
    return true;
  }

  /**
   * An upper bound on the size of the states after this batch, assuming that every row opens a new
   * group.
   */
  private long weightBoundWith(Batch batch) {
    Batch newKeys = keys.length == 0 ? Batch.of(1) : batch.project(keys);
    return keyWeight
        + groups.widenedKeyBytes()
        + weightOfKeys(newKeys)
        + groups.accumulators().weightBound(groups.size() + newKeys.rows())
        + groups.accumulators().growthBound(batch);
  }

  private long weightOfKeys(Batch keyValues) {
    return keyValues.measure(keyTypes).bytes() + (long) DataType.BOOLEAN.width() * keyValues.rows();
  }

  /** Whether the states are smaller than the rows that they replace. */
  boolean statesAreSmaller() {
    if (committed) {
      return true;
    }
    long weight = keyWeight + groups.widenedKeyBytes();
    for (int from = 0;
        from < groups.size() && weight < input.bytes();
        from = groups.endOfBatch(from)) {
      DataSize states = groups.states(from, groups.endOfBatch(from)).measure(stateTypes);
      weight += states.bytes() - DataSize.ROW_BYTES * states.rows();
    }
    return weight < input.bytes();
  }

  /** The keys of the whole input, if those seen are the share of them that recent rows repeated. */
  double estimatedKeys() {
    return groups.size() / repeatRate();
  }

  /** The share of recent rows whose keys had been seen. */
  double repeatRate() {
    return recentRepeats / recentRows;
  }

  boolean isCommitted() {
    return committed;
  }

  long keyWeight() {
    return keyWeight;
  }

  long rows() {
    return input.rows();
  }

  InMemoryAggregationTable groups() {
    return groups;
  }

  /** All the rows, unless the trial is committed. */
  List<Batch> bufferedRows() {
    return bufferedRows;
  }

  long bytes() {
    return bufferedBytes + groups.bytesWith(Batch.TARGET_ROWS);
  }
}
