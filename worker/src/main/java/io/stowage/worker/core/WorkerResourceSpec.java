package io.stowage.worker.core;

import io.stowage.model.table.WorkerId;
import io.stowage.worker.replica.ComputedCopyMode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * A worker's identity and the resources that it may use.
 *
 * @param folders one for each disk. They hold all of the worker's data, and nothing else.
 * @param memory the bytes that its operators and materialized task outputs may use
 * @param machineLoad the share of the machine's cores that anything has recently used
 */
public record WorkerResourceSpec(
    WorkerId id,
    List<Path> folders,
    int cores,
    long memory,
    ComputedCopyMode computedCopies,
    DoubleSupplier machineLoad) {
  public WorkerResourceSpec {
    folders = List.copyOf(folders);
  }

  /** A worker that takes its cores to be its own. */
  public WorkerResourceSpec(
      WorkerId id, List<Path> folders, int cores, long memory, ComputedCopyMode computedCopies) {
    this(id, folders, cores, memory, computedCopies, () -> 0);
  }

  /** Likewise, with one disk. */
  public WorkerResourceSpec(WorkerId id, Path folder, int cores, long memory) {
    this(id, List.of(folder), cores, memory, ComputedCopyMode.AUTO);
  }
}
