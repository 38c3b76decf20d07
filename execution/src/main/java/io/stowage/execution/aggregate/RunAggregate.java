package io.stowage.execution.aggregate;

import io.stowage.columns.compare.KeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates input in which the rows of each group are adjacent, without a hash table. A row's
 * group number is the number of key changes before it in its batch. A group that continues into the
 * next batch becomes group 0 there.
 */
final class RunAggregate extends Pipe {
  /**
   * If runs of equal keys are this long on average, one loop per run is faster than one loop over
   * all rows.
   */
  private static final int LONG_RUN = 32;

  private final List<Column> columns;
  private final int[] keys;
  private final int[] telling;
  private final Accumulators accumulators;
  private final Reservation memory;
  private @Nullable Batch ahead;
  private int[] starts = new int[0];
  private int[] groups = new int[0];

  RunAggregate(TaskContext context, Aggregate aggregate, Operator input) {
    super(Accumulators.bounded(aggregate, input));
    columns = aggregate.columns(List.of(input.columns()));
    keys = input.positionsOf(aggregate.keys());
    telling = input.positionsOf(aggregate.telling());
    accumulators = new Accumulators(aggregate, input.columns());
    memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = ahead != null ? ahead : input.next(); batch != null; batch = ahead) {
      Batch keyValues = batch.project(telling);
      int runs = add(batch, KeyRuns.changes(keyValues));
      ahead = input.next();
      boolean continues = ahead != null && KeyRuns.continues(keyValues, ahead.project(telling));
      int closed = continues ? runs - 1 : runs;
      if (closed > 0) {
        Batch results =
            batch.project(keys).select(starts, closed).beside(accumulators.results(0, closed));
        accumulators.dropFirst(closed);
        return results;
      }
    }
    return null;
  }

  private int add(Batch batch, boolean[] changes) {
    int rows = batch.rows();
    if (groups.length < rows) {
      groups = new int[rows];
      starts = new int[rows + 1];
    }
    int runs = KeyRuns.number(changes, starts, groups);
    starts[runs] = rows;
    accumulators.grow(runs + 1);
    if (rows >= LONG_RUN * runs) {
      accumulators.addRuns(batch, starts, runs);
    } else {
      accumulators.add(batch, groups);
    }
    memory.resize(accumulators.bytes());
    return runs;
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
