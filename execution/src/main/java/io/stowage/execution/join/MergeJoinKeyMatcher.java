package io.stowage.execution.join;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.type.SortDirection;
import java.util.List;

/**
 * The inner loop of a merge join. It advances through the runs of equal keys of two sorted batches,
 * and finds the build run that matches each probe run.
 */
final class MergeJoinKeyMatcher {
  private final RowOrder order;
  private final JoinMatchCandidates ofRuns = new JoinMatchCandidates();

  /**
   * The next run on each side. The build side does not advance past a match, because the next probe
   * batch may start with the same key.
   */
  int probeRun;

  int buildRun;

  MergeJoinKeyMatcher(List<SortDirection> directions) {
    order = new RowOrder(directions);
  }

  /** Matches runs until the probe's runs end, or the build's reach {@code buildEnd}. */
  void walk(
      MergeJoinKeyRuns probe,
      MergeJoinKeyRuns build,
      int buildEnd,
      JoinMatchCandidates candidates) {
    int from = probeRun;
    candidates.reserve(probe.rows.rows());
    candidates.atMostOne = build.areSingleRows();
    ofRuns.reserve(probe.count);
    JoinMatchCandidates found = probe.areSingleRows() ? candidates : ofRuns;
    if (probe.keys.width() == 1
        && NumericOrder.compareAsLongs(probe.keys.column(0), build.keys.column(0))
        && NumericOrder.withoutCommonScale(probe.keys.column(0)) instanceof LongVector probeKeys
        && probeKeys.nulls() == null
        && NumericOrder.withoutCommonScale(build.keys.column(0)) instanceof LongVector buildKeys
        && buildKeys.nulls() == null) {
      walkLongs(probe, probeKeys.values(), build, buildKeys.values(), buildEnd, found);
    } else {
      walkAny(probe, build, buildEnd, found);
    }
    if (!probe.areSingleRows()) {
      spread(ofRuns.first, probe, from, candidates.first);
      if (!candidates.atMostOne) {
        spread(ofRuns.count, probe, from, candidates.count);
      }
    }
  }

  /** Skips the probe's runs up to and including the one with this key. */
  void skipThrough(MergeJoinKeyRuns probe, Batch key) {
    skip(probe, key, true);
  }

  /** Skips the probe's runs before this key. */
  void skipTo(MergeJoinKeyRuns probe, Batch key) {
    skip(probe, key, false);
  }

  private void skip(MergeJoinKeyRuns probe, Batch key, boolean includesKey) {
    RowComparator comparator = order.between(probe.keys, key);
    while (probeRun < probe.count
        && comparator.compare(probe.starts[probeRun], 0) < (includesKey ? 1 : 0)) {
      probeRun++;
    }
  }

  private void walkLongs(
      MergeJoinKeyRuns probe,
      long[] probeKeys,
      MergeJoinKeyRuns build,
      long[] buildKeys,
      int buildEnd,
      JoinMatchCandidates found) {
    long flip = order.directions().getFirst().descending() ? -1 : 0;
    int[] probeStarts = probe.starts;
    int[] buildStarts = build.starts;
    int[] first = found.first;
    int[] count = found.count;
    long last = buildKeys[buildStarts[buildEnd - 1]] ^ flip;
    int at = buildRun;
    long buildKey = buildKeys[buildStarts[at]] ^ flip;
    int run = probeRun;
    for (; run < probe.count; run++) {
      long key = probeKeys[probeStarts[run]] ^ flip;
      if (key > last) {
        at = buildEnd;
        break;
      }
      while (buildKey < key) {
        buildKey = buildKeys[buildStarts[++at]] ^ flip;
      }
      int differs = buildKey == key ? 0 : -1;
      first[run] = buildStarts[at] | differs;
      count[run] = (buildStarts[at + 1] - buildStarts[at]) & ~differs;
    }
    probeRun = run;
    buildRun = at;
  }

  private void walkAny(
      MergeJoinKeyRuns probe, MergeJoinKeyRuns build, int buildEnd, JoinMatchCandidates found) {
    RowComparator comparator = order.between(probe.keys, build.keys);
    while (probeRun < probe.count && buildRun < buildEnd) {
      int start = build.starts[buildRun];
      int comparison = comparator.compare(probe.starts[probeRun], start);
      if (comparison > 0) {
        buildRun++;
      } else {
        found.first[probeRun] = comparison == 0 ? start : JoinMatchCandidates.NONE;
        found.count[probeRun++] = comparison == 0 ? build.starts[buildRun + 1] - start : 0;
      }
    }
  }

  /** Gives each row of the runs just walked its run's value. */
  private void spread(int[] ofRun, MergeJoinKeyRuns probe, int fromRun, int[] ofRow) {
    int[] marks = probe.marks;
    int run = fromRun - 1;
    int end = probe.starts[probeRun];
    for (int row = probe.starts[fromRun]; row < end; row++) {
      run += marks[row];
      ofRow[row] = ofRun[run];
    }
  }
}
