package io.stowage.protocol.link;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Describes how a reader wants a materialized task output: which columns, and split into which
 * shuffle partitions.
 *
 * @param route if empty, all rows are in partition zero
 */
public record ShuffleReadSpec(MaterializedScan scan, Optional<Route> route) {
  /**
   * Says which partition each row is in.
   *
   * @param keys literals, and columns of the scan
   * @param nullKeyPartition if present, the partition of every row that has a NULL key
   */
  public record Route(Scheme cuts, List<ColumnOrLiteral> keys, OptionalInt nullKeyPartition) {
    public Route {
      keys = List.copyOf(keys);
    }
  }

  public static ShuffleReadSpec whole(MaterializedScan scan) {
    return new ShuffleReadSpec(scan, Optional.empty());
  }

  public int partitions() {
    return route.map(present -> present.cuts().partitions()).orElse(1);
  }
}
