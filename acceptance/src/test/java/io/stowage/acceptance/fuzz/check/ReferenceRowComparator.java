package io.stowage.acceptance.fuzz.check;

import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;

/** Compares rows value by value, sharing nothing with the kernels under test. */
final class ReferenceRowComparator {
  private ReferenceRowComparator() {}

  static int compare(List<SortDirection> directions, List<Value> a, List<Value> b) {
    for (int i = 0; i < directions.size(); i++) {
      int order = directions.get(i).compare(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
