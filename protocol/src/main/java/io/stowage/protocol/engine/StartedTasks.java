package io.stowage.protocol.engine;

import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import java.util.List;

/**
 * The tasks of one message that a worker has started.
 *
 * @param finished the reports of those that have made a task output
 */
public record StartedTasks(StageSignature signature, List<Task> tasks, List<TaskReport> finished) {}
