package io.stowage.execution.filter;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.model.expr.Column;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.read.PushdownPredicate;
import java.util.List;
import java.util.function.Function;

/**
 * A run-time join filter: rows cannot contribute to the join's result unless their {@code column}
 * has one of a set of values.
 *
 * <p>Usually the filter is only a hint, and a scan stops applying it if it drops too few rows.
 * Below an operator that groups rows by the column it is {@linkplain #mandatory mandatory}.
 * Otherwise a group could lose only some of its rows and get wrong values, on which an expression
 * such as {@code 1 / sum(x)} could fail before the join dropped the group.
 */
public final class RuntimeJoinFilter {
  /**
   * A hint is evaluated after this many rows, and is kept only if at most one row in three passed.
   */
  private static final int ROWS_ON_TRIAL = 1 << 13;

  private static final int WORTH_ONE_IN = 3;

  private final Column column;
  private final ApproximateKeySet keys;
  private final WholeKeyMapping mapping;
  private final boolean mandatory;

  RuntimeJoinFilter(
      Column column, ApproximateKeySet keys, WholeKeyMapping mapping, boolean mandatory) {
    this.mapping = mapping;
    this.column = column;
    this.keys = keys;
    this.mandatory = mandatory;
  }

  public Column column() {
    return column;
  }

  public boolean isMandatory() {
    return mandatory;
  }

  public RuntimeJoinFilter mandatory() {
    return new RuntimeJoinFilter(column, keys, mapping, true);
  }

  /** The same filter, on a column that has the same values. */
  public RuntimeJoinFilter on(Column other) {
    return new RuntimeJoinFilter(other, keys, mapping, mandatory);
  }

  /** The same values, as a hint about a column that is joined to this one. */
  public RuntimeJoinFilter hintFor(Column other) {
    return new RuntimeJoinFilter(other, keys, mapping, false);
  }

  /** Returns the filter in the form that one table scan applies to its pages and rows. */
  public PushdownPredicate forScan() {
    return new ScanKeyFilter();
  }

  /** Applies the filter to the output of an operator that is not a table scan. */
  public BatchOperator over(BatchOperator input) {
    int position = input.columns().indexOf(column);
    return new FilterOperator(
        batch -> {
          int[] passed = batch.arena().ints(batch.rows() + Byte.SIZE);
          int count =
              keys.select(
                  mapping.apply(batch.column(position)),
                  SelectionVectors.all(batch.rows()),
                  batch.rows(),
                  passed);
          return count == batch.rows() ? batch : batch.select(passed, count);
        },
        input);
  }

  private final class ScanKeyFilter implements PushdownPredicate {
    private long rowsTried;
    private long rowsPassed;

    @Override
    public List<Column> inputs() {
      return List.of(column);
    }

    @Override
    public boolean mayPass(Function<Column, MinMaxStatistics> bounds) {
      MinMaxStatistics own = bounds.apply(column);
      if (own.isKnown()) {
        return keys.overlaps(mapping.apply(own.min()), mapping.apply(own.max()));
      }
      return own.values() > 0;
    }

    @Override
    public boolean allPass(Function<Column, MinMaxStatistics> bounds) {
      if (!mandatory && rowsTried >= ROWS_ON_TRIAL && rowsPassed * WORTH_ONE_IN > rowsTried) {
        return true;
      }
      MinMaxStatistics own = bounds.apply(column);
      return own.nulls() == 0
          && own.isKnown()
          && keys.covers(mapping.apply(own.min()), mapping.apply(own.max()));
    }

    @Override
    public boolean dropsNulls() {
      return true;
    }

    @Override
    public int narrow(Batch page, int[] rows, int tried, int[] passed) {
      int count = keys.select(mapping.apply(page.column(0)), rows, tried, passed);
      rowsTried += tried;
      rowsPassed += count;
      return count;
    }
  }
}
