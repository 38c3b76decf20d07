package io.stowage.coordinator.request;

import io.stowage.sql.analyzer.GivenRows;
import io.stowage.sql.bind.ParameterValue;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive executions of one write in a transaction, which are offered to one job. The job takes
 * one or more from the start, and reports their row counts here.
 */
public final class GatheredWrite {
  private volatile List<List<ParameterValue>> executions;
  private volatile List<Long> rowCounts = List.of();

  private final Optional<GivenRows> rows;

  public GatheredWrite(List<List<ParameterValue>> executions) {
    this(executions, Optional.empty());
  }

  private GatheredWrite(List<List<ParameterValue>> executions, Optional<GivenRows> rows) {
    this.executions = executions;
    this.rows = rows;
  }

  /** Executions of an INSERT that have been answered already, of which only the rows are left. */
  public static GatheredWrite of(GivenRows rows) {
    return new GatheredWrite(List.of(), Optional.of(rows));
  }

  public Optional<GivenRows> rows() {
    return rows;
  }

  /** The parameters of each. */
  public List<List<ParameterValue>> executions() {
    return executions;
  }

  /** Takes back the second half, and whatever a job that has failed reported. */
  public void halve() {
    executions = executions.subList(0, Math.ceilDiv(executions.size(), 2));
    rowCounts = List.of();
  }

  /** A later attempt's report replaces an earlier one's. */
  public void report(List<Long> counts) {
    rowCounts = counts;
  }

  /** Empty if the first execution has run as an ordinary statement. */
  public List<Long> rowCounts() {
    return rowCounts;
  }
}
