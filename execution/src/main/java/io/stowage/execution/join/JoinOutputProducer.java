package io.stowage.execution.join;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns match candidates into a join's output rows: it applies the residual condition, and adds the
 * unpaired rows of outer, semi and anti joins. Hash and merge joins share it. Rows come in the
 * probe side's order, in batches of bounded size whatever the fan-out.
 */
final class JoinOutputProducer {
  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final @Nullable CompiledFilter residual;
  private final @Nullable JoinBoundsSearch search;
  private final int[] output;
  private final UnpairedRowOutputMode unpairedProbeRows;
  private final UnpairedRowOutputMode unpairedBuildRows;
  private final JoinMatchCandidates candidates = new JoinMatchCandidates();
  private final JoinRowPairs pairs = new JoinRowPairs();
  private int[] scratch = new int[0];

  private Batch probe = Batch.of(0);
  private boolean[] probeMatched = new boolean[0];
  private int probeEnd;
  private boolean searching;

  private Batch build = Batch.of(0);
  private boolean[] buildMatched = new boolean[0];
  private boolean buildMayHaveNullKeys;
  private int buildRow;
  private int buildEnd;

  /**
   * Creates a producer that has no rows yet.
   *
   * @param unpairedProbeRows which probe rows to return unpaired: normally as {@code roles} says,
   *     but none if the probe rows are still to be matched against further build rows
   */
  JoinOutputProducer(
      TaskContext context, ProbeBuildJoinSpec roles, UnpairedRowOutputMode unpairedProbeRows) {
    this.context = context;
    this.roles = roles;
    Expr condition = roles.join().residual();
    this.residual =
        condition.conjuncts().isEmpty()
            ? null
            : CompiledFilter.compile(condition, roles.pairColumns());
    this.search = residual == null ? null : JoinBoundsSearch.of(context, roles);
    this.output = roles.positionsInPair(roles.join().output());
    this.unpairedProbeRows = unpairedProbeRows;
    this.unpairedBuildRows = roles.unpairedBuildRows();
  }

  /** Candidates will be among the rows from {@code from} up to {@code to}. */
  void setBuild(Batch rows, int from, int to) {
    build = rows;
    buildMayHaveNullKeys = true;
    buildMatched = new boolean[unpairedBuildRows == UnpairedRowOutputMode.NONE ? 0 : to];
    buildRow = from;
    buildEnd = to;
    if (search != null) {
      search.setBuild(rows, from, to);
    }
  }

  /** Candidates will be among the rows of a table that a {@link JoinBuildLoader} made. */
  void setBuild(JoinHashTable table) {
    setBuild(table.rows(), 0, table.rows().rows());
    buildMayHaveNullKeys = JoinBuildLoader.keepsUnmatchable(roles.join(), roles.build());
    if (search != null) {
      search.use(table.searchIndex());
    }
  }

  /** To be filled in before {@link #setProbe}. */
  JoinMatchCandidates candidates() {
    return candidates;
  }

  void setProbe(Batch rows, int from, int to) {
    if (buildMayHaveNullKeys) {
      candidates.removeUnmatchable(JoinInputProjection.unmatchable(roles.join(), rows), from, to);
    }
    if (probeMatched.length < to) {
      probeMatched = new boolean[rows.rows()];
    }
    Arrays.fill(probeMatched, from, to, false);
    probe = rows;
    probeEnd = to;
    searching = search != null && search.start(rows, candidates, from, to);
    pairs.start(from);
  }

  /** Which probe rows found a match, if the join's kind cares. */
  boolean[] probeMatched() {
    return probeMatched;
  }

  /** The next rows for the current probe rows, or null when they are done. */
  @Nullable Batch next() {
    while (pairs.row < probeEnd) {
      context.checkCancelled();
      if (residual == null
          && unpairedBuildRows == UnpairedRowOutputMode.NONE
          && unpairedProbeRows == roles.unpairedProbeRows()) {
        Batch rows = nextOfCandidates();
        if (rows != null) {
          return rows;
        }
        continue;
      }
      int from = pairs.row;
      reserveScratch();
      if (roles.returnsPairs() || residual != null) {
        matchPairs();
      } else {
        matchByCandidates(Math.min(probeEnd, from + Batch.TARGET_ROWS));
      }
      int alone = unpairedProbeRows.choose(probeMatched, from, pairs.row, scratch);
      Batch rows = roles.returnsPairs() ? pairsWith(alone) : probeRowsAlone(probe, scratch, alone);
      if (rows != null) {
        return rows;
      }
    }
    return null;
  }

  /**
   * After the last probe row, returns the next batch of unpaired build rows, or null if there are
   * no more.
   */
  @Nullable Batch nextOfBuild() {
    if (search != null) {
      search.releaseBuild();
    }
    return nextOfBuildBefore(buildEnd);
  }

  /** Likewise for the build rows before one, which no further probe row may match. */
  @Nullable Batch nextOfBuildBefore(int end) {
    while (unpairedBuildRows != UnpairedRowOutputMode.NONE && buildRow < end) {
      int from = buildRow;
      reserveScratch();
      buildRow = Math.min(end, from + Batch.TARGET_ROWS);
      int count = unpairedBuildRows.choose(buildMatched, from, buildRow, scratch);
      if (count > 0) {
        return nulls(roles.probeColumns(), count)
            .beside(build.select(scratch, count))
            .project(output);
      }
    }
    return null;
  }

  /** The join's rows for these probe rows without partners, or null if there are none. */
  @Nullable Batch probeRowsAlone(Batch rows, int[] chosen, int count) {
    if (count == 0) {
      return null;
    }
    Batch alone = count == rows.rows() ? rows : rows.select(chosen, count);
    return (roles.returnsPairs() ? alone.beside(nulls(roles.buildColumns(), count)) : alone)
        .project(output);
  }

  /**
   * Where every candidate matches and nobody asks later which rows did, one pass lists the output.
   */
  private @Nullable Batch nextOfCandidates() {
    boolean keepsUnmatched = unpairedProbeRows == UnpairedRowOutputMode.UNMATCHED;
    if (!roles.returnsPairs()) {
      pairs.fillProbeRows(candidates, probeEnd, !keepsUnmatched);
      return probeRowsAlone(probe, pairs.probe, pairs.size);
    }
    pairs.fill(candidates, probeEnd, keepsUnmatched);
    return pairs.size == 0 ? null : pairs.rows(probe, build, keepsUnmatched).project(output);
  }

  /** Most joins never need it, and one with a sorted probe side makes many producers. */
  private void reserveScratch() {
    scratch = scratch.length > 0 ? scratch : new int[Batch.TARGET_ROWS + Byte.SIZE];
  }

  private void matchPairs() {
    if (search != null && searching) {
      search.fill(pairs, candidates, probeEnd);
    } else {
      pairs.fill(candidates, probeEnd, false);
    }
    if (residual != null && pairs.size > 0) {
      pairs.keep(scratch, residual.select(pairs.rows(probe, build, false), scratch));
    }
    if (unpairedBuildRows != UnpairedRowOutputMode.NONE) {
      mark(buildMatched, pairs.build, pairs.size);
    }
    if (roles.unpairedProbeRows() != UnpairedRowOutputMode.NONE) {
      mark(probeMatched, pairs.probe, pairs.size);
      if (!roles.returnsPairs() && pairs.row < probeEnd && probeMatched[pairs.row]) {
        pairs.skipRow();
      }
    }
  }

  /** Where every candidate matches and no pair is returned, pairs need not be listed. */
  private void matchByCandidates(int to) {
    int[] first = candidates.first;
    if (unpairedBuildRows == UnpairedRowOutputMode.NONE) {
      for (int row = pairs.row; row < to; row++) {
        probeMatched[row] = first[row] >= 0;
      }
    } else {
      for (int row = pairs.row; row < to; row++) {
        if (first[row] >= 0 && !buildMatched[first[row]]) {
          int count = candidates.atMostOne ? 1 : candidates.count[row];
          Arrays.fill(buildMatched, first[row], first[row] + count, true);
        }
      }
    }
    pairs.start(to);
  }

  private @Nullable Batch pairsWith(int alone) {
    if (pairs.size == 0) {
      return probeRowsAlone(probe, scratch, alone);
    }
    pairs.interleave(scratch, alone);
    return pairs.rows(probe, build, alone > 0).project(output);
  }

  private static void mark(boolean[] matched, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      matched[rows[i]] = true;
    }
  }

  private static Batch nulls(List<Column> columns, int rows) {
    return Batch.allNull(ColumnPositions.types(columns), rows);
  }
}
