package io.stowage.protocol.engine;

import io.stowage.model.stage.TaskReport;

/** How one run of a task ended. */
public sealed interface TaskOutcome {
  record Done(TaskReport report) implements TaskOutcome {}

  record Failed(TaskFault fault) implements TaskOutcome {}
}
