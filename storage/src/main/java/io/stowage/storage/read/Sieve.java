package io.stowage.storage.read;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.storage.format.Bounds;
import java.util.List;
import java.util.function.Function;

/**
 * A test that a scan puts to its rows before it decodes the columns that the test does not need.
 * Each conjunct of a scan's filter is one, and a running task may add what it has learnt.
 */
public interface Sieve {
  /** The scan's columns that it looks at; at least one, unless it is a conjunct. */
  List<Column> inputs();

  /** False only if no row within these bounds can pass: a row group or page is then skipped. */
  boolean mayPass(Function<Column, Bounds> bounds);

  /** True only if {@link #narrow} need not be asked about the rows within these bounds. */
  boolean allPass(Function<Column, Bounds> bounds);

  /**
   * Keeps those of some ascending rows that pass, and returns how many they are.
   *
   * @param page with a column for each of {@link #inputs}. Its arrays may serve the next page.
   * @param rows the first {@code count}, at least one, are past the sieves before this one
   */
  int narrow(Batch page, int[] rows, int count);
}
