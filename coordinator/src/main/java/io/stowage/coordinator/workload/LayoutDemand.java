package io.stowage.coordinator.workload;

import io.stowage.optimizer.advice.LayoutProposal;
import java.util.List;

/**
 * The exchanges of past jobs that one second layout would have removed.
 *
 * @param layoutVersion the version of the table that they read
 */
public record LayoutDemand(LayoutProposal layout, long layoutVersion, Recurrence exchanges) {
  /** Whether these fields, stored by a hash of these keys, would serve it. */
  public boolean isServedBy(List<Integer> fields, List<Integer> keys) {
    return fields.containsAll(layout.fields()) && layout.keys().containsAll(keys);
  }
}
