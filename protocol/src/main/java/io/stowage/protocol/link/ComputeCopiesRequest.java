package io.stowage.protocol.link;

import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import java.util.List;

/**
 * Asks a holder of some tasks' inputs to run them too, and so make its own replicas of their files.
 *
 * @param mayWait whether nobody waits for these replicas, so that the holder may wait for its cores
 *     and for inputs that are still on their way
 */
public record ComputeCopiesRequest(Stage stage, List<OriginalTask> tasks, boolean mayWait) {
  public ComputeCopiesRequest {
    tasks = List.copyOf(tasks);
  }

  /** A task as its writer ran it, and for how long it computed or read. */
  public record OriginalTask(Task task, long nanos, List<OriginalFile> files) {
    public OriginalTask {
      files = List.copyOf(files);
    }
  }

  /**
   * A file that a replica must equal, with its SHA-256 digest and the choices that its writer made.
   */
  public record OriginalFile(DataFile file, String digest, ImmutableBytes recipe) {}
}
