package io.stowage.worker.output;

import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns of a task output that a reader wants.
 *
 * @param positions among the available columns; no repeats
 */
@SuppressWarnings("ArrayRecordComponent")
record ColumnSelection(List<DataType> available, int[] positions) {
  static ColumnSelection all(List<DataType> types) {
    return new ColumnSelection(types, IntStream.range(0, types.size()).toArray());
  }

  static ColumnSelection of(List<DataType> available, MaterializedScan scan) {
    return new ColumnSelection(
        available, scan.positions().stream().mapToInt(Integer::intValue).toArray());
  }

  List<DataType> types() {
    return Arrays.stream(positions).mapToObj(available::get).toList();
  }

  boolean isComplete() {
    return positions.length == available.size();
  }

  boolean isIdentity() {
    return isComplete() && IntStream.range(0, positions.length).allMatch(c -> positions[c] == c);
  }
}
