package io.stowage.optimizer.search;

import io.stowage.optimizer.memo.MemoGroup;
import java.util.List;

/** Tells the search which other groups return the same rows and columns as a group. */
public interface EquivalentGroupLookup {
  /** An equivalent group, and the name of the transformation rule that proposed it. */
  record Transformed(String rule, MemoGroup group) {
    /** It has the same columns, so it can be asked for the same properties. */
    OptimizationGoal askedFor(OptimizationGoal original) {
      return OptimizationGoal.inPlace(group, original.required());
    }
  }

  List<Transformed> of(MemoGroup group);

  /** Whether a group that has alternatives must be computed by one of them, whatever that costs. */
  boolean areForced();
}
