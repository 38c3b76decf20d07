package io.stowage.storage.read;

import io.stowage.columns.compare.BranchFreeOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.PhysicalForm;
import io.stowage.model.type.Value;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring conjuncts that keep a column of whole numbers, dates or times from {@code least} to
 * {@code most}. Nearly every scan has such a pair, and testing both ends at once takes one pass.
 */
record WholeRangePredicate(Column column, long least, long most) implements PushdownPredicate {
  /** Null unless the conjunct compares such a column with a constant. */
  static @Nullable WholeRangePredicate of(Expr conjunct) {
    if (!(conjunct instanceof FunctionCall call
        && call.arguments().size() == 2
        && call.argument(0) instanceof Column column
        && column.type().form() == PhysicalForm.LONG
        && call.argument(1) instanceof Literal literal
        && literal.value() instanceof Value.Whole(long bound)
        && bound != Long.MIN_VALUE
        && bound != Long.MAX_VALUE)) {
      return null;
    }
    return switch (call.function()) {
      case EQUAL -> new WholeRangePredicate(column, bound, bound);
      case LESS -> new WholeRangePredicate(column, Long.MIN_VALUE, bound - 1);
      case LESS_OR_EQUAL -> new WholeRangePredicate(column, Long.MIN_VALUE, bound);
      case GREATER -> new WholeRangePredicate(column, bound + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new WholeRangePredicate(column, bound, Long.MAX_VALUE);
      default -> null;
    };
  }

  WholeRangePredicate and(WholeRangePredicate other) {
    return new WholeRangePredicate(
        column, Math.max(least, other.least), Math.min(most, other.most));
  }

  @Override
  public List<Column> inputs() {
    return List.of(column);
  }

  @Override
  public boolean mayPass(Function<Column, MinMaxStatistics> bounds) {
    MinMaxStatistics page = bounds.apply(column);
    return (page.min() instanceof Value.Whole(long min)
            && page.max() instanceof Value.Whole(long max))
        ? Math.max(min, least) <= Math.min(max, most)
        : page.values() > 0;
  }

  @Override
  public boolean allPass(Function<Column, MinMaxStatistics> bounds) {
    MinMaxStatistics page = bounds.apply(column);
    return page.nulls() == 0
        && page.min() instanceof Value.Whole(long min)
        && page.max() instanceof Value.Whole(long max)
        && least <= min
        && max <= most;
  }

  @Override
  public boolean dropsNulls() {
    return true;
  }

  @Override
  public int narrow(Batch page, int[] rows, int count, int[] passed) {
    LongVector values = (LongVector) page.column(0);
    long from = Math.max(least, values.min());
    long to = Math.min(most, values.max());
    if (from > to) {
      return 0;
    }
    int[] codes = values.codes();
    if (codes == null) {
      return withoutNulls(
          values, passed, keep(misses(values, from, to), values.size(), 0, 0, rows, count, passed));
    }
    long first =
        from == values.base()
            ? 0
            : Long.divideUnsigned(from - values.base() - 1, values.step()) + 1;
    long last = Long.divideUnsigned(to - values.base(), values.step());
    return first > last
        ? 0
        : withoutNulls(
            values,
            passed,
            keep(codes, values.size(), (int) first, (int) last, rows, count, passed));
  }

  /** One for each value outside the range. */
  private static int[] misses(LongVector wide, long from, long to) {
    long[] values = wide.values();
    int size = wide.size();
    int[] misses = wide.arena().ints(size);
    long span = to - from;
    for (int row = 0; row < size; row++) {
      misses[row] = (int) BranchFreeOrder.isAboveUnsigned(values[row] - from, span);
    }
    return misses;
  }

  private static int keep(
      int[] codes, int size, int first, int last, int[] rows, int count, int[] passed) {
    if (count == size) {
      return RowBitmap.within(codes, size, first, last - first).list(passed);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      passed[kept] = row;
      kept += ~((codes[row] - first) | (last - codes[row])) >>> 31;
    }
    return kept;
  }

  private static int withoutNulls(LongVector values, int[] rows, int count) {
    boolean[] nulls = values.nulls();
    if (nulls == null) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += nulls[row] ? 0 : 1;
    }
    return kept;
  }
}
