package io.stowage.worker.core;

import io.stowage.execution.task.OperatorOutputObserver;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;

/** Gives each task the observer of its nodes, for tests that check a plan's claims. */
@FunctionalInterface
public interface OperatorObserverFactory {
  OperatorObserverFactory NONE = (_, _) -> OperatorOutputObserver.NONE;

  /** Called on the task's thread, just before it runs. */
  OperatorOutputObserver of(Stage stage, Task task);
}
