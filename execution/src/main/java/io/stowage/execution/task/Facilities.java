package io.stowage.execution.task;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.TaskContext;
import io.stowage.storage.read.TableReader;
import io.stowage.storage.store.FileStore;
import java.nio.file.Path;

/** What all tasks on one worker run with. */
public record Facilities(MemoryPool memory, Path spillFolder, FileStore store, TableReader reader) {
  public Facilities(MemoryPool memory, Path spillFolder, FileStore store) {
    this(memory, spillFolder, store, new TableReader(store));
  }

  TaskContext newContext(Cancellation cancellation) {
    return new TaskContext(memory, spillFolder, cancellation);
  }
}
