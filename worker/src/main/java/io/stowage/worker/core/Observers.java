package io.stowage.worker.core;

import io.stowage.execution.task.NodeObserver;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;

/** Gives each task the observer of its nodes, for tests that check a plan's claims. */
@FunctionalInterface
public interface Observers {
  Observers NONE = (_, _) -> NodeObserver.NONE;

  /** Called on the task's thread, just before it runs. */
  NodeObserver of(Stage stage, Task task);
}
