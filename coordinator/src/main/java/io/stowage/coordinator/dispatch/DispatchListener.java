package io.stowage.coordinator.dispatch;

/** Hears from a {@link TaskDispatcher}, on its thread, what people may want to know. */
public interface DispatchListener {
  /** Called a few times a second while stages run, and never for stages that end sooner. */
  void tasksAdvanced(TaskProgress progress);

  /** Says in a sentence why some tasks are run again. */
  void tasksRepeated(String reason);
}
