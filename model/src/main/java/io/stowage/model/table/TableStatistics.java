package io.stowage.model.table;

import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.List;

/**
 * Statistics of a table. Row counts are exact.
 *
 * @param largestSliceRows the rows of the largest slice, or of the largest partition if there are
 *     no slices
 * @param files the number of files, which tells how many runs a scan must merge
 * @param fields one for each of the table's fields
 */
public record TableStatistics(
    long rows, long largestSliceRows, int files, List<FieldStatistics> fields) {
  public TableStatistics {
    fields = List.copyOf(fields);
  }

  public static TableStatistics empty(int fields) {
    return new TableStatistics(0, 0, 0, Collections.nCopies(fields, FieldStatistics.EMPTY));
  }

  /** The statistics of a field that a scan reads, which may be {@link Table#ROW_ID}. */
  public FieldStatistics ofField(int field) {
    return field == Table.ROW_ID
        ? new FieldStatistics(0, rows * Long.BYTES, rows, Value.NULL, Value.NULL, List.of())
        : fields.get(field);
  }

  /** Whether rows have been deleted since these were counted. */
  public boolean areEstimated() {
    return fields.stream().anyMatch(FieldStatistics::estimated);
  }

  TableStatistics withoutValues() {
    return new TableStatistics(
        rows,
        largestSliceRows,
        files,
        fields.stream().map(FieldStatistics::withoutValues).toList());
  }

  /** The uncompressed size, counted as in {@link DataSize}. */
  public long bytes() {
    return rows * DataSize.ROW_BYTES + fields.stream().mapToLong(FieldStatistics::bytes).sum();
  }
}
