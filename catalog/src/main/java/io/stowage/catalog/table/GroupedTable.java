package io.stowage.catalog.table;

import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.Table;

/**
 * A table as a member of a co-location group.
 *
 * @param groupId that of its group, or of its family if it names none
 */
record GroupedTable(Table table, Scheme slices, long groupId, int width, double bytes) {
  String name() {
    return table.name();
  }

  ColocationGroup group() {
    return slices.group();
  }

  boolean liesWith(GroupedTable other) {
    return slices.liesIn(other.group(), other.width);
  }

  /** Whether it has too little for each of so many slices, or for each of their subpartitions. */
  boolean isTooSmallFor(int slices, GroupWidthPolicy widths) {
    boolean hasFileForEachValue =
        table.layout().subpartitioning().isPresent()
            && this.slices.routing() instanceof Routing.Hash;
    long values =
        hasFileForEachValue
            ? table.statistics().files()
                / Math.max(width, table.layout().partitioning().partitions())
            : 1;
    return widths.isTooWide(slices, bytes, values);
  }

  /** Whether rows have been written since the job that gave it its layout. */
  boolean hasChanged() {
    return table.dataVersion() > table.layoutVersion();
  }
}
