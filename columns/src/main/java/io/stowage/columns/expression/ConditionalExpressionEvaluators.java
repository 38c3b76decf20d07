package io.stowage.columns.expression;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBlend;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Evaluates CASE, COALESCE, GREATEST and LEAST, which take each row's value from one of several
 * other expressions.
 */
final class ConditionalExpressionEvaluators {
  private ConditionalExpressionEvaluators() {}

  /**
   * Evaluates CASE. There is one more result than there are conditions, and the last one is the
   * ELSE.
   */
  static ExpressionEvaluator firstTrue(
      List<PredicateEvaluator> conditions, List<ExpressionEvaluator> results) {
    return context -> {
      BranchResults branches = new BranchResults(context);
      int count = context.rows();
      int[] open = SelectionVectors.copyOfAll(count, context.arena());
      int[] chosen = context.arena().ints(count);
      for (int c = 0; c < conditions.size() && count > 0; c++) {
        int hits = conditions.get(c).select(context, open, count, chosen);
        branches.compute(results.get(c), chosen, hits);
        count = SelectionVectors.subtract(open, count, chosen, hits, open);
      }
      branches.compute(results.getLast(), open, count);
      return branches.finish();
    };
  }

  /** Evaluates a CASE whose rows are told the positions of their results. */
  static ExpressionEvaluator chosenBy(
      Function<EvaluationContext, int[]> choice, List<ExpressionEvaluator> results) {
    return context -> {
      BranchResults branches = new BranchResults(context);
      int[] chosen = choice.apply(context);
      int[] counts = new int[results.size()];
      for (int row = 0; row < context.rows(); row++) {
        counts[chosen[row]]++;
      }
      int[][] rows = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
      for (int row = context.rows() - 1; row >= 0; row--) {
        rows[chosen[row]][--counts[chosen[row]]] = row;
      }
      for (int result = 0; result < rows.length; result++) {
        branches.compute(results.get(result), rows[result], rows[result].length);
      }
      return branches.finish();
    };
  }

  /** As {@link #firstTrue}, with every branch evaluated for all rows. */
  static ExpressionEvaluator blendTrue(
      List<PredicateEvaluator> conditions, List<ExpressionEvaluator> results) {
    return context -> {
      Vector result = results.getLast().evaluate(context);
      for (int c = conditions.size() - 1; c >= 0; c--) {
        int[] matches = conditions.get(c).matches(context);
        result =
            VectorBlend.choose(matches, results.get(c).evaluate(context), result, context.arena());
      }
      return result;
    };
  }

  /** As {@link #firstPresent}, with each candidate that some row needs evaluated for all. */
  static ExpressionEvaluator blendPresent(List<ExpressionEvaluator> candidates) {
    return context -> {
      Vector result = candidates.getFirst().evaluate(context);
      for (int c = 1; c < candidates.size() && result.nulls() != null; c++) {
        if (result.isAllNull()) {
          result = candidates.get(c).evaluate(context);
          continue;
        }
        int[] present = NullMasks.present(result.nulls(), context.rows(), context.arena());
        result =
            VectorBlend.choose(
                present,
                result.withNulls(null),
                candidates.get(c).evaluate(context),
                context.arena());
      }
      return result;
    };
  }

  /** Evaluates COALESCE. */
  static ExpressionEvaluator firstPresent(List<ExpressionEvaluator> candidates) {
    return context -> {
      BranchResults branches = new BranchResults(context);
      int count = context.rows();
      int[] open = SelectionVectors.copyOfAll(count, context.arena());
      for (int c = 0; c < candidates.size() && count > 0; c++) {
        count = branches.computeAndKeepNulls(candidates.get(c), open, count);
      }
      return branches.finish();
    };
  }

  /**
   * Evaluates GREATEST or LEAST, as the value that sorts first in a direction that has NULLs last.
   */
  static ExpressionEvaluator first(List<ExpressionEvaluator> candidates, SortDirection direction) {
    return context -> {
      long mark = context.budget().mark();
      Vector best = candidates.getFirst().evaluate(context);
      for (ExpressionEvaluator candidate : candidates.subList(1, candidates.size())) {
        best = first(best, candidate.evaluate(context), direction, context.arena());
        context.budget().releaseTo(mark);
        context.budget().charge(best);
      }
      return best;
    };
  }

  private static Vector first(Vector a, Vector b, SortDirection direction, VectorArena arena) {
    LongVector differences = ValueDifferences.of(a, b);
    if (differences != null) {
      int size = a.size();
      BranchlessRangePredicate isBeaten =
          direction.descending()
              ? new BranchlessRangePredicate(Long.MIN_VALUE, -1, false)
              : new BranchlessRangePredicate(1, Long.MAX_VALUE, false);
      int[] beaten =
          NullMasks.zeroAt(
              b.nulls(), ((LongVector) isBeaten.test(differences)).ints(), size, arena);
      int[] wins =
          NullMasks.zeroAt(a.nulls(), IntArrays.linear(1, -1, beaten, size, arena), size, arena);
      return VectorBlend.choose(wins, a, b, arena);
    }
    RowComparator order = RowOrder.between(a, b, direction);
    int[] winners = new int[a.size()];
    Arrays.setAll(winners, row -> order.compare(row, row) <= 0 ? row : a.size() + row);
    return Vector.concat(List.of(a, b)).gather(winners, winners.length).compact();
  }

  /**
   * Assembles one vector from the results of several branches. Where two branches cover a row, the
   * later one counts. A constant branch adds only one value, so a CASE over literal texts comes out
   * as a small dictionary.
   */
  private static final class BranchResults {
    private final EvaluationContext context;
    private final List<Vector> patches = new ArrayList<>();
    private final int[] positionOfRow;
    private final long mark;
    private int length;

    BranchResults(EvaluationContext context) {
      this.context = context;
      mark = context.budget().mark();
      positionOfRow = context.arena().ints(context.rows());
    }

    void compute(ExpressionEvaluator evaluator, int[] rows, int count) {
      if (count == 0) {
        return;
      }
      Vector patch =
          evaluator instanceof ConstantEvaluator constant
              ? constant.single(context)
              : evaluator.evaluate(context.narrow(rows, count));
      int step = patch.size() == 1 ? 0 : 1;
      if (length == 0 && count == context.rows() && step == 1) {
        System.arraycopy(rows, 0, positionOfRow, 0, count);
      } else {
        for (int i = 0, position = length; i < count; i++, position += step) {
          positionOfRow[rows[i]] = position;
        }
      }
      patches.add(patch);
      length += patch.size();
    }

    /**
     * Evaluates a branch, leaves in {@code rows} those for which it was NULL, and returns their
     * number.
     */
    int computeAndKeepNulls(ExpressionEvaluator evaluator, int[] rows, int count) {
      compute(evaluator, rows, count);
      Vector patch = patches.getLast();
      if (patch.size() == 1 || patch.nulls() == null) {
        return patch.isNull(0) ? count : 0;
      }
      boolean[] nulls = patch.nulls();
      int left = 0;
      for (int i = 0; i < count; i++) {
        rows[left] = rows[i];
        left += nulls[i] ? 1 : 0;
      }
      return left;
    }

    Vector finish() {
      return patches.size() == 1 && length == context.rows()
          ? patches.getFirst()
          : replacingPatches(
              Vector.concat(patches, context.arena())
                  .gather(positionOfRow, context.rows(), context.arena()));
    }

    private Vector replacingPatches(Vector whole) {
      context.budget().releaseTo(mark);
      return context.budget().charge(whole);
    }
  }
}
