package io.stowage.protocol.link;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.HeldScan;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Describes how a reader wants a materialized task output: which columns, and split into which
 * shuffle partitions.
 *
 * @param route if empty, all rows are in partition zero
 */
public record Arrangement(HeldScan scan, Optional<Route> route) {
  /**
   * Says which partition each row is in.
   *
   * @param keys literals, and columns of the scan
   * @param strays if present, the partition of every row that has a NULL key
   */
  public record Route(Scheme cuts, List<Operand> keys, OptionalInt strays) {
    public Route {
      keys = List.copyOf(keys);
    }
  }

  public static Arrangement whole(HeldScan scan) {
    return new Arrangement(scan, Optional.empty());
  }

  public int partitions() {
    return route.map(present -> present.cuts().partitions()).orElse(1);
  }
}
