package io.stowage.model.layout;

import java.util.List;

/** How a table's rows are divided into partitions. */
public sealed interface TablePartitioning {
  int partitions();

  /**
   * Rows are routed by the fields at {@code keys}.
   *
   * @param scheme the partitions that users see
   * @param slices the intervals, under the same routing, whose files are kept on the same workers.
   *     No file crosses a bound of either scheme. Tables with equal slices join in place, whatever
   *     their partitions.
   */
  record Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)
      implements TablePartitioning {
    public Partitioned {
      keys = List.copyOf(keys);
      if (!scheme.routing().equals(slices.routing())) {
        throw new IllegalArgumentException("partitions and slices must share one routing");
      }
    }

    @Override
    public int partitions() {
      return scheme.partitions();
    }

    /**
     * The scheme that has the bounds of both the partitions and the slices. Each file lies within
     * one of its intervals.
     */
    public Scheme cuts() {
      return scheme.equals(slices) ? scheme : scheme.cutAt(slices.bounds());
    }

    /**
     * The same partitioning in a group of this width. Hash partitions follow the slices unless
     * their number was declared, in which case they name no group. Range bounds never change, and
     * Iceberg's buckets belong to no group.
     */
    public Partitioned in(ColocationGroup group, int width) {
      return switch (scheme.routing()) {
        case Routing.Hash(IcebergBucketHash _, var _) -> this;
        case Routing.Hash hash -> {
          Scheme next = Scheme.of(hash, Scheme.evenHashBounds(width)).in(group);
          boolean follows =
              scheme.equals(slices) && !scheme.group().equals(ColocationGroup.CLUSTER);
          yield new Partitioned(follows ? next : scheme.in(ColocationGroup.CLUSTER), keys, next);
        }
        case Routing.Range range when scheme.followsWidth() -> {
          Scheme next = Scheme.openForWidth(range, width).in(group);
          yield new Partitioned(next, keys, next);
        }
        case Routing.Range _ -> new Partitioned(scheme.in(group), keys, slices.in(group));
      };
    }
  }

  /** A row may be in any partition. */
  record Unpartitioned(int partitions) implements TablePartitioning {}

  /** Every worker has every row. */
  record Replicated() implements TablePartitioning {
    @Override
    public int partitions() {
      return 1;
    }
  }
}
