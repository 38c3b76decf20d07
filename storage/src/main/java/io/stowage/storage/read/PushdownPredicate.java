package io.stowage.storage.read;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A predicate that a scan evaluates before it decodes the columns that the predicate does not need.
 * Each conjunct of a scan's filter is one, and a running task may add runtime filters. Only the
 * former may fail, and so only they keep their order.
 */
public interface PushdownPredicate {
  /** The conjuncts of a filter and then further predicates, in the order of their evaluation. */
  static List<PushdownPredicate> allOf(Expr filter, List<PushdownPredicate> further) {
    // Ranges go first. They are cheapest on a whole page, and cannot fail.
    Map<Column, WholeRangePredicate> ranges = new LinkedHashMap<>();
    List<PushdownPredicate> all = new ArrayList<>();
    for (Expr conjunct : filter.conjuncts()) {
      WholeRangePredicate range = WholeRangePredicate.of(conjunct);
      if (range == null) {
        all.add(ConjunctPredicate.of(conjunct));
      } else {
        ranges.merge(range.column(), range, WholeRangePredicate::and);
      }
    }
    all.addAll(0, ranges.values());
    all.addAll(further);
    return List.copyOf(all);
  }

  /** The scan's columns that it reads. Only a conjunct of the scan's own filter may read none. */
  List<Column> inputs();

  /**
   * Returns false only if no row within these statistics can pass. The row group or page is then
   * skipped.
   */
  boolean mayPass(Function<Column, MinMaxStatistics> bounds);

  /**
   * Returns true only if {@link #narrow} need not be called for the rows within these statistics.
   */
  boolean allPass(Function<Column, MinMaxStatistics> bounds);

  /**
   * Lists those of some rows that pass, and returns their number.
   *
   * @param page has a column for each of {@link #inputs}. Its arrays may be reused for the next
   *     page.
   * @param rows the first {@code count}, at least one and ascending, have passed the earlier
   *     predicates. They are not changed.
   * @param passed another array, with room for eight more rows than the page has
   */
  int narrow(Batch page, int[] rows, int count, int[] passed);

  /** Whether it has one input, and {@link #narrow} passes no row in which that is NULL. */
  boolean dropsNulls();
}
