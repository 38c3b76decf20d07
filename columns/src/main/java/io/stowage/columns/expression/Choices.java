package io.stowage.columns.expression;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.Direction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates CASE, COALESCE, GREATEST and LEAST, which take each row's value from one of several
 * other expressions.
 */
final class Choices {
  private Choices() {}

  /**
   * Evaluates CASE. There is one more result than there are conditions, and the last one is the
   * ELSE.
   */
  static Node firstTrue(List<Condition> conditions, List<Node> results) {
    return scope -> {
      Patchwork patchwork = new Patchwork(scope);
      int count = scope.rows();
      int[] open = Selections.copyOfAll(count);
      int[] chosen = new int[count];
      for (int c = 0; c < conditions.size() && count > 0; c++) {
        int hits = conditions.get(c).select(scope, open, count, chosen);
        patchwork.compute(results.get(c), chosen, hits);
        count = Selections.subtract(open, count, chosen, hits, open);
      }
      patchwork.compute(results.getLast(), open, count);
      return patchwork.finish();
    };
  }

  /** Evaluates COALESCE. */
  static Node firstPresent(List<Node> candidates) {
    return scope -> {
      Patchwork patchwork = new Patchwork(scope);
      int count = scope.rows();
      int[] open = Selections.copyOfAll(count);
      for (int c = 0; c < candidates.size() && count > 0; c++) {
        count = patchwork.computeAndKeepNulls(candidates.get(c), open, count);
      }
      return patchwork.finish();
    };
  }

  /**
   * Evaluates GREATEST or LEAST, as the value that sorts first in a direction that has NULLs last.
   */
  static Node first(List<Node> candidates, Direction direction) {
    return scope -> {
      long mark = scope.budget().mark();
      Vector best = candidates.getFirst().evaluate(scope);
      for (Node candidate : candidates.subList(1, candidates.size())) {
        best = first(best, candidate.evaluate(scope), direction).compact();
        scope.budget().releaseTo(mark);
        scope.budget().charge(best);
      }
      return best;
    };
  }

  private static Vector first(Vector a, Vector b, Direction direction) {
    RowComparator order = RowOrder.between(a, b, direction);
    int[] winners = new int[a.size()];
    Arrays.setAll(winners, row -> order.compare(row, row) <= 0 ? row : a.size() + row);
    return Vector.concat(List.of(a, b)).gather(winners, winners.length);
  }

  /**
   * Assembles one vector from the results of several branches. Where two branches cover a row, the
   * later one counts. A constant branch adds only one value, so a CASE over literal texts comes out
   * as a small dictionary.
   */
  private static final class Patchwork {
    private final Scope scope;
    private final List<Vector> patches = new ArrayList<>();
    private final int[] positionOfRow;
    private final long mark;
    private int length;

    Patchwork(Scope scope) {
      this.scope = scope;
      mark = scope.budget().mark();
      positionOfRow = new int[scope.rows()];
    }

    void compute(Node node, int[] rows, int count) {
      if (count == 0) {
        return;
      }
      Vector patch =
          node instanceof Constant constant
              ? constant.single(scope)
              : node.evaluate(scope.narrow(rows, count));
      int step = patch.size() == 1 ? 0 : 1;
      for (int i = 0; i < count; i++) {
        positionOfRow[rows[i]] = length + i * step;
      }
      patches.add(patch);
      length += patch.size();
    }

    /**
     * Evaluates a branch, leaves in {@code rows} those for which it was NULL, and returns their
     * number.
     */
    int computeAndKeepNulls(Node node, int[] rows, int count) {
      compute(node, rows, count);
      Vector patch = patches.getLast();
      if (patch.size() == 1 || patch.nulls() == null) {
        return patch.isNull(0) ? count : 0;
      }
      int left = 0;
      for (int i = 0; i < count; i++) {
        rows[left] = rows[i];
        left += patch.isNull(i) ? 1 : 0;
      }
      return left;
    }

    Vector finish() {
      return patches.size() == 1 && length == scope.rows()
          ? patches.getFirst()
          : replacingPatches(Vector.concat(patches).gather(positionOfRow, positionOfRow.length));
    }

    private Vector replacingPatches(Vector whole) {
      scope.budget().releaseTo(mark);
      return scope.budget().charge(whole);
    }
  }
}
