package io.stowage.execution.aggregate;

import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The scale that each group shows for one NUMERIC key: the largest of its rows'. So the group of
 * 1.5 and 1.50 is 1.50, in whatever order they come. While all rows agree, nothing is kept.
 */
final class GroupKeyScales {
  private static final int UNSET = -1;

  private int common = UNSET;
  private int @Nullable [] ofGroup;
  private long widenedBytes;

  /** Takes the keys of rows in these groups, of which there are now {@code groupCount}. */
  void add(NumericVector keys, int[] groups, int groupsBefore, int groupCount) {
    if (ofGroup == null && keys.hasOneScale() && (common == UNSET || common == keys.scale())) {
      common = common == UNSET && keys.nullCount() == keys.size() ? UNSET : keys.scale();
      return;
    }
    if (ofGroup == null) {
      ofGroup = new int[groupCount];
      Arrays.fill(ofGroup, 0, groupsBefore, Math.max(common, 0));
    } else if (groupCount > ofGroup.length) {
      ofGroup = Arrays.copyOf(ofGroup, AggregateAccumulator.grown(ofGroup.length, groupCount));
    }
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row) && keys.places(row) > ofGroup[groups[row]]) {
        ofGroup[groups[row]] = keys.places(row);
        widenedBytes += groups[row] < groupsBefore ? Long.BYTES * (keys.words(row) - 1L) : 0;
      }
    }
  }

  /** Gives the keys of the groups that start at {@code firstGroup} the scales that they show. */
  NumericVector show(NumericVector keys, int firstGroup) {
    if (common == UNSET && ofGroup == null) {
      return keys;
    }
    if (ofGroup == null && keys.hasOneScale() && keys.scale() == common) {
      return keys;
    }
    NumericVectorBuilder shown = new NumericVectorBuilder(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      shown.appendRowAt(keys, row, ofGroup == null ? common : ofGroup[firstGroup + row]);
    }
    return shown.build();
  }

  /** An upper bound on how much the measured size of keys has grown after their first batch. */
  long widenedBytes() {
    return widenedBytes;
  }

  void clear() {
    common = UNSET;
    ofGroup = null;
    widenedBytes = 0;
  }

  long bytes() {
    return ofGroup == null ? 0 : (long) Integer.BYTES * ofGroup.length;
  }
}
