package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sort.SortOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Sort;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link GraceHashJoin} that keeps the probe side's order. It numbers the probe rows before the
 * join, and sorts the output by that number.
 */
final class OrderPreservingGraceJoin extends SingleInputOperator {
  /** The negative id cannot clash with a column of the plan. */
  private static final Column POSITION = new Column(-1, "position", DataType.BIGINT);

  private final List<Column> columns;
  private final int[] output;

  /** Reads and closes the build input. */
  OrderPreservingGraceJoin(
      TaskContext context, ProbeBuildJoinSpec roles, BatchOperator build, BatchOperator probe) {
    super(
        SortOperator.of(
            context,
            new Sort(List.of(SortKey.ascending(POSITION)), 0),
            new GraceHashJoin(context, numbered(roles), build, new RowNumbering(probe))));
    columns = roles.join().output();
    output = IntStream.range(0, columns.size()).toArray();
  }

  private static ProbeBuildJoinSpec numbered(ProbeBuildJoinSpec roles) {
    Join join = roles.join();
    Join numbered =
        new Join(join.kind(), join.keys(), join.residual(), withPosition(join.output()));
    return new ProbeBuildJoinSpec(
        numbered, roles.build(), withPosition(roles.probeColumns()), roles.buildColumns());
  }

  private static List<Column> withPosition(List<Column> columns) {
    return Stream.concat(columns.stream(), Stream.of(POSITION)).toList();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = input.next();
    return batch == null ? null : batch.project(output);
  }

  private static final class RowNumbering extends SingleInputOperator {
    private long position;

    RowNumbering(BatchOperator input) {
      super(input);
    }

    @Override
    public List<Column> columns() {
      return withPosition(input.columns());
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = input.next();
      if (batch == null) {
        return null;
      }
      long[] positions = LongStream.range(position, position + batch.rows()).toArray();
      position += batch.rows();
      return batch.beside(Batch.of(batch.rows(), LongVector.of(positions)));
    }
  }
}
