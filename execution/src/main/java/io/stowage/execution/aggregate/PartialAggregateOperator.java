package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pre-aggregates rows before an exchange, and guarantees that its output is never larger than its
 * input.
 *
 * <p>The input is consumed as a series of {@link PartialAggregationTrial}s. For each trial the
 * operator returns either the aggregate states or the original rows, whichever are smaller. A trial
 * ends when memory is refused, so nothing is ever spilled. After a trial that did not reduce the
 * data, rows are passed through unaggregated for a while, and the pause doubles with each further
 * such trial.
 */
public final class PartialAggregateOperator extends SingleInputOperator {
  /** A trial is abandoned if, after this many rows, there seem to be too many keys. */
  private static final int ROWS_BEFORE_FIRST_CHECK = 1 << 16;

  /** Wide keys cost more, and so are given up sooner. */
  private static final int KEY_BYTES_BEFORE_FIRST_CHECK = 1 << 20;

  private static final int HOPELESS_KEYS = 300_000;

  /**
   * A few busy keys make all seem fewer. So many even ones would repeat more by twice those rows.
   */
  private static final double HOPELESS_REPEAT_RATE = 1 / 3.0;

  private static final int MOST_HELD_ROWS = 1 << 20;
  private static final int FIRST_PAUSE_IN_TRIALS = 8;
  private static final int LONGEST_PAUSE_IN_TRIALS = 128;

  private final Aggregate aggregate;
  private final List<Column> columns;
  private final int[] inputs;
  private final MemoryReservation memory;
  private Iterator<Batch> output = Collections.emptyIterator();
  private @Nullable Batch refused;
  private long rowsToPass;
  private int pauseInTrials = FIRST_PAUSE_IN_TRIALS;

  public PartialAggregateOperator(TaskContext context, PartialAggregate plan, BatchOperator input) {
    super(AggregateAccumulatorSet.bounded(plan.aggregate(), input));
    aggregate = plan.aggregate();
    columns = plan.columns(List.of(input.columns()));
    inputs = input.positionsOf(aggregate.inputs());
    memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    if (!output.hasNext()) {
      release();
      Batch first = read();
      if (first == null) {
        return null;
      }
      if (rowsToPass > 0) {
        rowsToPass -= first.rows();
        return passedThrough(first);
      }
      output = outputOf(runTrial(first));
    }
    return output.next();
  }

  private @Nullable Batch read() {
    Batch batch = refused;
    refused = null;
    if (batch != null) {
      return batch;
    }
    batch = input.next();
    return batch == null ? null : batch.project(inputs);
  }

  private PartialAggregationTrial runTrial(Batch first) {
    PartialAggregationTrial trial = new PartialAggregationTrial(aggregate);
    for (Batch batch = first; batch != null; batch = read()) {
      if (!trial.offer(batch)) {
        refused = batch;
        break;
      }
      long bytes = trial.bytes();
      if (bytes > GroupIdHashTable.LARGEST_BYTES || !memory.tryResize(bytes) || isHopeless(trial)) {
        break;
      }
    }
    return trial;
  }

  private static boolean isHopeless(PartialAggregationTrial trial) {
    boolean longEnough =
        trial.rows() >= ROWS_BEFORE_FIRST_CHECK
            || (trial.rows() >= 2 * Batch.TARGET_ROWS
                && trial.keyWeight() >= KEY_BYTES_BEFORE_FIRST_CHECK);
    return !trial.isCommitted()
        && (trial.rows() >= MOST_HELD_ROWS
            || (trial.rows() >= 2 * ROWS_BEFORE_FIRST_CHECK
                && trial.repeatRate() < HOPELESS_REPEAT_RATE)
            || (longEnough && trial.estimatedKeys() > HOPELESS_KEYS));
  }

  private Iterator<Batch> outputOf(PartialAggregationTrial trial) {
    if (!trial.statesAreSmaller()) {
      rowsToPass = pauseInTrials * trial.rows();
      pauseInTrials = Math.min(2 * pauseInTrials, LONGEST_PAUSE_IN_TRIALS);
      return trial.bufferedRows().stream().map(this::passedThrough).iterator();
    }
    pauseInTrials = FIRST_PAUSE_IN_TRIALS;
    InMemoryAggregationTable groups = trial.groups();
    return IntStream.iterate(0, from -> from < groups.size(), groups::endOfBatch)
        .mapToObj(from -> stateRows(groups, from, groups.endOfBatch(from)))
        .iterator();
  }

  private Batch passedThrough(Batch rows) {
    return rows.beside(nulls(inputs.length, columns.size(), rows.rows()));
  }

  private Batch stateRows(InMemoryAggregationTable groups, int from, int to) {
    int rows = to - from;
    List<Column> keys = aggregate.keys();
    Batch distinctKeys =
        groups
            .keys(from, to)
            .project(ColumnPositions.positions(keys.stream().distinct().toList(), keys));
    return distinctKeys
        .beside(nulls(distinctKeys.width(), inputs.length, rows))
        .beside(Batch.of(rows, Vector.constant(DataType.BOOLEAN, Value.TRUE, rows)))
        .beside(groups.states(from, to));
  }

  private Batch nulls(int fromColumn, int toColumn, int rows) {
    return Batch.allNull(ColumnPositions.types(columns.subList(fromColumn, toColumn)), rows);
  }

  private void release() {
    output = Collections.emptyIterator();
    memory.close();
  }

  @Override
  public void close() {
    release();
    input.close();
  }
}
