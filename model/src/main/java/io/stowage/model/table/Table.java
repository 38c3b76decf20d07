package io.stowage.model.table;

import io.stowage.model.layout.Layout;
import java.util.List;

/**
 * One version of a table, as much of it as planning needs.
 *
 * @param layoutVersion changes with the fields or the layout; never reused, even after DROP
 * @param dataVersion changes with the rows; never reused
 * @param uniqueKeys sets of field positions in which no two rows agree, NULLs counting as equal.
 *     Like the statistics, they hold for this data version only.
 */
public record Table(
    String name,
    List<Field> fields,
    Layout layout,
    long layoutVersion,
    long dataVersion,
    List<List<Integer>> uniqueKeys,
    TableStatistics statistics) {
  public Table {
    fields = List.copyOf(fields);
    uniqueKeys = List.copyOf(uniqueKeys);
  }

  /** This version as if it had another layout. */
  public Table with(Layout other) {
    return new Table(name, fields, other, layoutVersion, dataVersion, uniqueKeys, statistics);
  }
}
