package io.stowage.execution.task;

import io.stowage.columns.compare.SortOrderVerifier;
import io.stowage.columns.route.KeyIntervalFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the rows of an external file, and checks that they are in the bucket and the order that
 * the plan relies on.
 *
 * <p>Checking the rows that a task happens to need is not enough. Say the file of bucket 0 ends in
 * a key of bucket 3. The join of bucket 0 may finish before it gets there, while the join of bucket
 * 3 silently misses that row. So closing this operator leaves the file open, and the task
 * {@linkplain #verifyRest verifies the rest} before it reports.
 */
final class FileClaimVerifier implements BatchOperator {
  private final BatchOperator rows;
  private final String url;
  private final List<Predicate<Batch>> checks = new ArrayList<>();
  private final List<String> claims = new ArrayList<>();

  /** The task's context closes a file that is still open when the task fails. */
  FileClaimVerifier(BatchOperator rows, String url) {
    this.rows = rows;
    this.url = url;
  }

  void expectIn(Routing routing, RoutingInterval interval, Column key) {
    KeyIntervalFilter bucket = new KeyIntervalFilter(routing, interval);
    int[] position = positionsOf(List.of(key));
    checks.add(batch -> bucket.containsAll(batch.project(position)));
    claims.add("in the bucket");
  }

  void expectSortedBy(List<SortKey> order) {
    SortOrderVerifier sorted =
        new SortOrderVerifier(order.stream().map(SortKey::direction).toList());
    int[] positions = positionsOf(order.stream().map(SortKey::column).toList());
    checks.add(batch -> sorted.accepts(batch.project(positions)));
    claims.add("in the order");
  }

  @Override
  public List<Column> columns() {
    return rows.columns();
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = rows.next();
    for (int i = 0; batch != null && i < checks.size(); i++) {
      if (!checks.get(i).test(batch)) {
        throw new StowageException(
            SqlState.FALSE_FILE_CLAIM,
            "the rows of %s are not %s that its table's metadata claims"
                .formatted(url, claims.get(i)));
      }
    }
    return batch;
  }

  void verifyRest() {
    try (rows) {
      Batch batch;
      do {
        batch = next();
      } while (batch != null);
    }
  }

  @Override
  public void close() {}
}
