package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NullMasks;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Projects one input of a join to its key columns, followed by the other columns that the join
 * reads from it.
 */
final class JoinInputProjection extends SingleInputOperator {
  private final List<Column> columns;
  private final int[] positions;

  JoinInputProjection(Join join, JoinSide side, BatchOperator input) {
    super(input);
    List<Column> keys = join.keysOn(side);
    Stream<Column> others =
        Stream.concat(join.output().stream(), join.residual().columns())
            .distinct()
            .filter(column -> input.columns().contains(column) && !keys.contains(column));
    columns = Stream.concat(keys.stream(), others).toList();
    positions = input.positionsOf(columns);
  }

  /** The first keys of such an input's batch. */
  static Batch keys(Batch batch, int count) {
    int[] leading = new int[count];
    Arrays.setAll(leading, key -> key);
    return batch.project(leading);
  }

  /** True at the rows that can match nothing because a key is NULL; absent if there are none. */
  static boolean @Nullable [] unmatchable(Join join, Batch batch) {
    boolean[] nulls = null;
    for (int key = 0; key < join.keys().size(); key++) {
      if (!join.keys().get(key).nullSafe()) {
        nulls = NullMasks.either(nulls, batch.column(key).nulls(), batch.rows());
      }
    }
    return nulls;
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
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input.inBuckets(keys);
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = input.next();
    return batch == null ? null : batch.project(positions);
  }
}
