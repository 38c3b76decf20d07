package io.stowage.catalog.table;

import io.stowage.model.table.Table;
import java.util.BitSet;
import java.util.SortedMap;

/**
 * One version of a table, identified by its data version.
 *
 * @param members for each attempt, the positions in its {@link AttemptFileGroup} of this version's
 *     files. It must not be modified afterwards.
 */
public record TableVersion(Table table, SortedMap<Long, BitSet> members) {
  public TableVersion {
    table =
        new Table(
            table.name(),
            table.fields(),
            MetadataInterner.layout(table.layout()),
            table.layoutVersion(),
            table.dataVersion(),
            table.uniqueKeys(),
            table.statistics());
  }

  public long number() {
    return table.dataVersion();
  }

  boolean has(long attempt, int index) {
    BitSet positions = members.get(attempt);
    return positions != null && index >= 0 && positions.get(index);
  }
}
