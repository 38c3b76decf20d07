package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashJoin;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The build side of a hash join, loaded once for all the tasks that probe it. */
public final class BuildSide {
  private final List<Column> columns;
  private final @Nullable BuildTable table;
  private final SpillFile spilled;

  private BuildSide(List<Column> columns, @Nullable BuildTable table, SpillFile spilled) {
    this.columns = columns;
    this.table = table;
    this.spilled = spilled;
  }

  /**
   * Reads and closes the build input. Any number of threads may use the result until {@code
   * context} is closed. Rows that do not fit are kept in a file, which each task then partitions
   * for itself.
   */
  public static BuildSide load(TaskContext context, HashJoin plan, Operator build) {
    try (JoinInput input = new JoinInput(plan.join(), plan.build(), build)) {
      BuildLoader loader = new BuildLoader(plan.join(), plan.build(), input, context.reserve());
      SpillFile spilled = new SpillFile(context, input.columns());
      if (loader.load()) {
        return new BuildSide(input.columns(), loader.table(), spilled);
      }
      for (Batch batch = loader.next(); batch != null; batch = loader.next()) {
        spilled.append(batch);
      }
      return new BuildSide(input.columns(), null, spilled);
    }
  }

  List<Column> columns() {
    return columns;
  }

  /** Absent if the rows did not fit. */
  Optional<BuildTable> table() {
    return Optional.ofNullable(table);
  }

  Operator readSpilled() {
    return spilled.read();
  }
}
