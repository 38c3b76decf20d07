package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NumericVector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the scales that a task's output has in the NUMERIC columns that do not declare theirs. */
final class OutputScales {
  private final Map<Integer, ScaleRange> byPosition = new HashMap<>();

  OutputScales(List<DataType> types) {
    for (int c = 0; c < types.size(); c++) {
      if (ScaleRange.isMeasuredFor(types.get(c))) {
        byPosition.put(c, ScaleRange.EMPTY);
      }
    }
  }

  void add(Batch batch) {
    byPosition.replaceAll((c, seen) -> seen.union(((NumericVector) batch.column(c)).scaleRange()));
  }

  Map<Integer, ScaleRange> byPosition() {
    return byPosition;
  }
}
