package io.stowage.coordinator.progress;

import io.stowage.model.stage.TaskTimes;
import java.util.Locale;

/** The parts into which the time from a stage's start to a worker's last answer is divided. */
public enum WaitCause {
  /** While the worker had no call of the stage, as before a repeat. */
  UNSENT,
  INPUT,
  QUEUE,
  CPU,
  STALLED,
  DISK,
  COPY,
  /** The call and its answer, on the network and in both nodes' queues. */
  CALL;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** This part of a call that was sent so long after the stage's start, and took so long. */
  long microsOf(long unsent, long call, TaskTimes longestTask) {
    return switch (this) {
      case UNSENT -> unsent;
      case INPUT -> longestTask.input();
      case QUEUE -> longestTask.queue();
      case CPU -> longestTask.cpu();
      case STALLED -> longestTask.stalled();
      case DISK -> longestTask.disk();
      case COPY -> longestTask.copy();
      case CALL -> Math.max(0, call - longestTask.total());
    };
  }
}
