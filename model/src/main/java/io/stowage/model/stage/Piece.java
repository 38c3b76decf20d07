package io.stowage.model.stage;

import io.stowage.model.layout.Interval;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Measure;

/**
 * The materialized output of one task, kept on the worker that produced it until a later stage
 * reads it.
 *
 * @param task the {@linkplain Task#id() run of the task} that produced it
 * @param interval that task's interval
 */
public record Piece(int task, WorkerId worker, Interval interval, Measure measure) {
  /** This output without its interval, which the receivers of an exchange do not need. */
  public Piece asSender() {
    return new Piece(task, worker, Interval.ALL, measure);
  }
}
