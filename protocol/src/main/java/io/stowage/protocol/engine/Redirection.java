package io.stowage.protocol.engine;

import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * News of their input for the running tasks of one message, which then go on with what they have.
 *
 * @param firstTask the message's first task
 * @param absentSenders workers that are known not to deliver, and whose outputs will be moved.
 *     Tasks go on waiting for those for as long as they are told so every few seconds.
 */
public record Redirection(int firstTask, List<Move> moves, List<WorkerId> absentSenders) {
  public Redirection {
    moves = List.copyOf(moves);
    absentSenders = List.copyOf(absentSenders);
  }

  /** The output of task {@code to} on that worker has the same rows as that of {@code from}. */
  public record Move(int from, int to, WorkerId worker) {}
}
