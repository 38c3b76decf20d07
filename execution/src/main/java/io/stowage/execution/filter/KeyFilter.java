package io.stowage.execution.filter;

import io.stowage.columns.expression.Selections;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.type.Value;
import io.stowage.storage.format.Bounds;
import io.stowage.storage.read.Sieve;
import java.util.List;
import java.util.function.Function;

/**
 * Says that rows are of no use unless their {@code column} has one of some values.
 *
 * <p>Usually it is a hint, and is ignored where it drops too little. Below an operator that groups
 * rows by the column it is {@linkplain #binding binding}: a group that had lost only some rows
 * would get wrong values, and {@code 1 / sum(x)} could fail on them before the join dropped the
 * group.
 */
public final class KeyFilter {
  /** A hint is judged after so many rows, and kept if no more than one in three of them passed. */
  private static final int ROWS_ON_TRIAL = 1 << 13;

  private static final int WORTH_ONE_IN = 3;

  private final Column column;
  private final KeySet keys;
  private final boolean binding;

  KeyFilter(Column column, KeySet keys, boolean binding) {
    this.column = column;
    this.keys = keys;
    this.binding = binding;
  }

  public Column column() {
    return column;
  }

  public boolean isBinding() {
    return binding;
  }

  public KeyFilter binding() {
    return new KeyFilter(column, keys, true);
  }

  /** The same filter, on a column that has the same values. */
  public KeyFilter on(Column other) {
    return new KeyFilter(other, keys, binding);
  }

  /** The same values, as a hint about a column that is joined to this one. */
  public KeyFilter hintFor(Column other) {
    return new KeyFilter(other, keys, false);
  }

  /** For one scan. */
  public Sieve sieve() {
    return new KeySieve();
  }

  /** For rows that come from no scan. */
  public Operator over(Operator input) {
    int position = input.columns().indexOf(column);
    return new FilterOperator(
        batch -> {
          int[] passed = new int[batch.rows()];
          int count =
              keys.select(
                  (LongVector) batch.column(position),
                  Selections.all(passed.length),
                  passed.length,
                  passed);
          return count == batch.rows() ? batch : batch.select(passed, count);
        },
        input);
  }

  private final class KeySieve implements Sieve {
    private long rowsTried;
    private long rowsPassed;

    @Override
    public List<Column> inputs() {
      return List.of(column);
    }

    @Override
    public boolean mayPass(Function<Column, Bounds> bounds) {
      Bounds own = bounds.apply(column);
      if (own.min() instanceof Value.Whole(long min)
          && own.max() instanceof Value.Whole(long max)) {
        return keys.overlaps(min, max);
      }
      return own.values() > 0;
    }

    @Override
    public boolean allPass(Function<Column, Bounds> bounds) {
      if (!binding && rowsTried >= ROWS_ON_TRIAL && rowsPassed * WORTH_ONE_IN > rowsTried) {
        return true;
      }
      Bounds own = bounds.apply(column);
      return own.nulls() == 0
          && own.min() instanceof Value.Whole(long min)
          && own.max() instanceof Value.Whole(long max)
          && keys.covers(min, max);
    }

    @Override
    public int narrow(Batch page, int[] rows, int tried) {
      int count = keys.select((LongVector) page.column(0), rows, tried, rows);
      rowsTried += tried;
      rowsPassed += count;
      return count;
    }
  }
}
