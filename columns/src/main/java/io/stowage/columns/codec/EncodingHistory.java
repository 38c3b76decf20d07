package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The choices that one column's last pages were encoded with. A page of numbers takes about a
 * quarter less time if it repeats them instead of sampling. It depends on the pages' values alone,
 * and so do the bytes.
 */
public final class EncodingHistory {
  /** Choices are made afresh after this many pages, or when a page's size shows a change. */
  private static final int PAGES_PER_CHOICE = 16;

  /** The plan of each sequence of codes in the page, in their order. */
  private final List<FramePlan> plans = new ArrayList<>();

  private int nextPlan;
  private int age;
  private int chosenBytes;
  private boolean triedDictionary;

  /** Plans the page's next sequence of codes. */
  FramePlan plan(int[] codes, int count, CodeRange range, PageOutput out) {
    FramePlan plan =
        age > 0 && nextPlan < plans.size() ? plans.get(nextPlan++).reusedFor(range) : null;
    if (plan == null) {
      plan = FramePlan.of(codes, count, range, out);
    }
    if (age == 0) {
      plans.add(plan);
    }
    return plan;
  }

  boolean advisesAgainstDictionary() {
    return age > 0 && !triedDictionary;
  }

  void noteDictionary() {
    triedDictionary = true;
  }

  /**
   * Ends a page. If it returns false, the old choices no longer fit, and the page must be encoded
   * again.
   */
  boolean accepts(int bytes) {
    chosenBytes = age == 0 ? bytes : chosenBytes;
    int tolerance = chosenBytes / 8 + Long.SIZE;
    nextPlan = 0;
    if (++age == PAGES_PER_CHOICE || Math.abs(bytes - chosenBytes) > tolerance) {
      age = 0;
      plans.clear();
      triedDictionary = false;
    }
    return bytes <= chosenBytes + 3 * tolerance;
  }
}
