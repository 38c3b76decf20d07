package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;

/**
 * Evaluates an expression of one DATE column through a lookup table, with one result for each day
 * of a range. As in {@link DictionaryAwareEvaluator}, the table is built only once that at most
 * doubles the work done so far. If any day raises an error, the rows are evaluated directly.
 */
final class DateLookupTableEvaluator implements ExpressionEvaluator {
  private static final int MOST_DAYS = 1 << 15;

  /**
   * The range is widened by its length divided by this at each end, since the next batch will have
   * other dates.
   */
  private static final int MARGIN = 8;

  private final int position;

  /** The expression, compiled with the DATE column as its only input. */
  private final ExpressionEvaluator evaluator;

  private long rowsSinceTry;
  private long firstDay;

  /** One row for each day from the first on, and then one for NULL. */
  private Vector results = LongVector.of(0);

  DateLookupTableEvaluator(int position, ExpressionEvaluator evaluator) {
    this.position = position;
    this.evaluator = evaluator;
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    LongVector dates = (LongVector) context.input().column(position);
    int[] rows = context.arena().ints(dates.size());
    return locate(dates, rows) || (cover(dates, context) && locate(dates, rows))
        ? context.budget().charge(results.gather(rows, dates.size(), context.arena()))
        : evaluator.evaluate(context.withInput(Batch.of(dates.size(), dates)));
  }

  /** Finds each date's row in the lookup table. Returns false if some date is outside it. */
  private boolean locate(LongVector dates, int[] rows) {
    long[] values = dates.values();
    int days = results.size() - 1;
    long outside = days - 1L;
    for (int row = 0; row < dates.size(); row++) {
      long day = dates.isNull(row) ? 0 : values[row] - firstDay;
      outside |= day | (days - 1 - day);
      rows[row] = dates.isNull(row) ? days : (int) day;
    }
    return outside >= 0;
  }

  private boolean cover(LongVector dates, EvaluationContext context) {
    long min = Integer.MAX_VALUE;
    long max = Integer.MIN_VALUE;
    for (int row = 0; row < dates.size(); row++) {
      if (!dates.isNull(row)) {
        min = Math.min(min, dates.values()[row]);
        max = Math.max(max, dates.values()[row]);
      }
    }
    long margin = (max - min) / MARGIN;
    long days = max - min + 1 + 2 * margin;
    rowsSinceTry += dates.size();
    if (min > max
        || days > Math.min(rowsSinceTry, MOST_DAYS)
        || !context.budget().allowsTable(days)) {
      return false;
    }
    rowsSinceTry = 0;
    return tryEvery(min - margin, (int) days, context);
  }

  private boolean tryEvery(long first, int days, EvaluationContext context) {
    boolean[] nulls = new boolean[days + 1];
    nulls[days] = true;
    Vector every = LongVector.generate(days + 1, day -> first + day).withNulls(nulls);
    Vector table = context.tryBuildLookupTable(evaluator, every);
    if (table == null) {
      rowsSinceTry = Long.MIN_VALUE;
      return false;
    }
    results = table;
    firstDay = first;
    return true;
  }
}
