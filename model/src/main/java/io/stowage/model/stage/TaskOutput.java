package io.stowage.model.stage;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;

/**
 * The materialized output of one task, kept on the worker that produced it until a later stage
 * reads it.
 *
 * @param task the {@linkplain Task#id() run of the task} that produced it
 * @param interval that task's interval
 */
public record TaskOutput(int task, WorkerId worker, RoutingInterval interval, DataSize measure) {
  /** This output without its interval, which the receivers of an exchange do not need. */
  public TaskOutput asSender() {
    return new TaskOutput(task, worker, RoutingInterval.ALL, measure);
  }
}
