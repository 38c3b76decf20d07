package io.stowage.coordinator.request;

import io.stowage.sql.bind.ParameterValue;
import java.util.List;

/**
 * Consecutive executions of one write in a transaction, which are offered to one job. The job takes
 * one or more from the start, and reports their row counts here.
 */
public final class GatheredWrite {
  private volatile List<List<ParameterValue>> executions;
  private volatile List<Long> rowCounts = List.of();

  public GatheredWrite(List<List<ParameterValue>> executions) {
    this.executions = executions;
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
