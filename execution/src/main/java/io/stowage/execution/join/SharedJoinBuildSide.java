package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashJoin;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The build side of a hash join, loaded once for all the tasks that probe it. */
public final class SharedJoinBuildSide {
  private final List<Column> columns;
  private final @Nullable JoinHashTable table;
  private final SpillFile spilled;

  private SharedJoinBuildSide(
      List<Column> columns, @Nullable JoinHashTable table, SpillFile spilled) {
    this.columns = columns;
    this.table = table;
    this.spilled = spilled;
  }

  /**
   * Reads and closes the build input. Any number of threads may use the result until {@code
   * context} is closed. Rows that do not fit are kept in a file, which each task then partitions
   * for itself.
   */
  public static SharedJoinBuildSide load(TaskContext context, HashJoin plan, BatchOperator build) {
    try (JoinInputProjection input = new JoinInputProjection(plan.join(), plan.build(), build)) {
      input.allowReuse();
      JoinBuildLoader loader =
          new JoinBuildLoader(plan.join(), plan.build(), input, context.reserve());
      SpillFile spilled = new SpillFile(context, input.columns());
      if (loader.load()) {
        return new SharedJoinBuildSide(input.columns(), loader.table(), spilled);
      }
      for (Batch batch = loader.next(); batch != null; batch = loader.next()) {
        spilled.append(batch);
      }
      return new SharedJoinBuildSide(input.columns(), null, spilled);
    }
  }

  List<Column> columns() {
    return columns;
  }

  /** Absent if the rows did not fit. */
  Optional<JoinHashTable> table() {
    return Optional.ofNullable(table);
  }

  BatchOperator readSpilled() {
    return spilled.read();
  }
}
