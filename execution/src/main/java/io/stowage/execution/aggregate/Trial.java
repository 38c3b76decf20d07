package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Columns;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import java.util.ArrayList;
import java.util.List;

/**
 * One attempt to replace some rows by states that weigh less.
 *
 * <p>Rows cannot be taken out of a state again. So they are held as well, to be passed through
 * instead, until the states are ahead by more than the next batch could cost them at the very
 * worst. From then on the trial takes only batches that leave it ahead for certain.
 */
final class Trial {
  private final Groups groups;
  private final List<DataType> types;
  private final int[] keys;
  private final List<DataType> keyTypes;
  private final List<DataType> stateTypes;
  private final List<Batch> held = new ArrayList<>();
  private long heldBytes;
  private boolean committed;
  private Measure input = Measure.ZERO;

  /** What the groups' rows weigh before their states: row, marker and keys. */
  private long keyWeight;

  /** A trial over batches of the aggregate's {@linkplain Aggregate#inputs inputs}. */
  Trial(Aggregate aggregate) {
    groups = new Groups(Aggregate.of(aggregate.keys(), aggregate.calls()), aggregate.inputs());
    types = Columns.types(aggregate.inputs());
    keys = Columns.positions(aggregate.keys(), aggregate.inputs());
    stateTypes = aggregate.calls().stream().map(AggregateCall::stateType).toList();
    keyTypes = Columns.types(aggregate.keys());
  }

  /** Takes the batch, unless that could leave the trial behind with no rows to fall back on. */
  boolean offer(Batch batch) {
    Measure after = input.plus(batch.measure(types));
    if (weightBoundWith(batch) < after.bytes()) {
      committed = true;
      held.clear();
      heldBytes = 0;
    } else if (committed) {
      return false;
    } else {
      held.add(batch.compact());
      heldBytes += held.getLast().retainedBytes();
    }
    input = after;
    int before = groups.size();
    groups.add(batch);
    if (groups.size() > before) {
      keyWeight += weightOfKeys(groups.keys(before, groups.size()));
    }
    return true;
  }

  /** What the states could weigh after this batch, if each of its rows did its worst. */
  private long weightBoundWith(Batch batch) {
    Batch newKeys = keys.length == 0 ? Batch.of(1) : batch.project(keys);
    return keyWeight
        + weightOfKeys(newKeys)
        + groups.accumulators().weightBound(groups.size() + newKeys.rows())
        + groups.accumulators().growthBound(batch);
  }

  private long weightOfKeys(Batch keyValues) {
    return keyValues.measure(keyTypes).bytes() + (long) DataType.BOOLEAN.width() * keyValues.rows();
  }

  /** Whether the states weigh less than the rows. */
  boolean pays() {
    if (committed) {
      return true;
    }
    long weight = keyWeight;
    for (int from = 0;
        from < groups.size() && weight < input.bytes();
        from = groups.endOfBatch(from)) {
      Measure states = groups.states(from, groups.endOfBatch(from)).measure(stateTypes);
      weight += states.bytes() - Measure.ROW_BYTES * states.rows();
    }
    return weight < input.bytes();
  }

  boolean isCommitted() {
    return committed;
  }

  long rows() {
    return input.rows();
  }

  Groups groups() {
    return groups;
  }

  /** All the rows, unless the trial is committed. */
  List<Batch> held() {
    return held;
  }

  long bytes() {
    return heldBytes + groups.bytesWith(Batch.TARGET_ROWS);
  }
}
