package io.stowage.model.stage;

import io.stowage.model.layout.Interval;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Measure;

/**
 * The held output of one task.
 *
 * @param task the {@linkplain Task#id() run of the task} that produced it
 * @param interval that task's interval
 */
public record Piece(int task, WorkerId worker, Interval interval, Measure measure) {
  /** Without its interval, which no receiver of an exchange asks for. */
  public Piece asSender() {
    return new Piece(task, worker, Interval.ALL, measure);
  }
}
