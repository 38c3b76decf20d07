package io.stowage.execution.join;

import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import java.util.List;
import java.util.stream.Stream;

/**
 * Describes a join in terms of its probe side, which is streamed, and its build side, which is
 * searched, instead of left and right.
 *
 * @param probeColumns those of its {@link JoinInputProjection}
 * @param buildColumns likewise
 */
record ProbeBuildJoinSpec(
    Join join, JoinSide build, List<Column> probeColumns, List<Column> buildColumns) {
  int keyCount() {
    return join.keys().size();
  }

  boolean returnsPairs() {
    return !join.kind().isFilter();
  }

  UnpairedRowOutputMode unpairedProbeRows() {
    return UnpairedRowOutputMode.of(join.kind(), build.other());
  }

  UnpairedRowOutputMode unpairedBuildRows() {
    return UnpairedRowOutputMode.of(join.kind(), build);
  }

  /** Where these columns are in probe rows {@linkplain Batch#beside beside} build rows. */
  int[] positionsInPair(List<Column> wanted) {
    return ColumnPositions.positions(wanted, pairColumns());
  }

  List<Column> pairColumns() {
    return Stream.concat(probeColumns.stream(), buildColumns.stream()).toList();
  }
}
