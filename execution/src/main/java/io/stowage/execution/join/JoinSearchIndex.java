package io.stowage.execution.join;

import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The trees of one build side, one for each branch of the join's bounds. They are made when the
 * first task needs them, and all tasks that share the build side share them too.
 */
final class JoinSearchIndex {
  /** A code and its copy in the tree, the least code below it, and a rank. */
  private static final int BYTES_PER_BOUND = 3 * Long.BYTES + Integer.BYTES;

  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable List<JoinIntervalTree> trees;

  /** The memory that the trees take for each build row, or 0 if the join has none. */
  static long bytesPerRow(Join join, List<Column> buildColumns) {
    return JoinBounds.searchedBy(join, buildColumns).stream()
        .mapToLong(JoinSearchIndex::bytesPerRow)
        .sum();
  }

  private static long bytesPerRow(JoinBounds bounds) {
    List<Expr> values =
        bounds.branches().stream()
            .flatMap(List::stream)
            .map(bound -> bound.comparison().inner())
            .toList();
    return 2L * Integer.BYTES * bounds.branches().size()
        + (long) BYTES_PER_BOUND * values.size()
        + JoinBoundValues.bytesPerRow(values);
  }

  /** The trees, or null if nobody has made them yet. */
  @Nullable List<JoinIntervalTree> trees() {
    return trees;
  }

  /** The task that makes them may yield its core meanwhile, so those that wait must yield too. */
  void make(TaskContext context, Supplier<List<JoinIntervalTree>> maker) {
    while (!lock.tryLock()) {
      LockSupport.parkNanos(1_000_000);
      context.checkCancelled();
    }
    try {
      if (trees == null) {
        trees = maker.get();
      }
    } finally {
      lock.unlock();
    }
  }
}
