package io.stowage.model.table;

import io.stowage.model.type.Measure;
import java.util.Collections;
import java.util.List;

/**
 * What a table holds. Row counts are exact.
 *
 * @param largestSliceRows the rows of the fullest slice, or partition if it has no slices
 * @param files how many files there are, which tells how many runs a scan must merge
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

  /** In the fixed {@link Measure}. */
  public long bytes() {
    return rows * Measure.ROW_BYTES + fields.stream().mapToLong(FieldStatistics::bytes).sum();
  }
}
