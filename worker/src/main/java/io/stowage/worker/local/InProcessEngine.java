package io.stowage.worker.local;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.core.Worker;
import io.stowage.worker.core.WorkerResourceSpec;
import io.stowage.worker.replica.ComputedCopyMode;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The native engine over workers that all run in this process, named w0, w1 and so on. Each has its
 * own folder, memory and threads. They are the production workers, except that they call each other
 * without sockets.
 */
public final class InProcessEngine implements ExecutionEngine, WorkerApiProvider, AutoCloseable {
  private final Map<WorkerId, WorkerResourceSpec> equipment = new LinkedHashMap<>();
  private final Map<WorkerId, Worker> running = new ConcurrentHashMap<>();
  private final NativeEngine engine = new NativeEngine(this);
  private volatile OperatorObserverFactory observers = OperatorObserverFactory.NONE;

  /** Starts the workers, each with so many cores and bytes of memory. */
  public InProcessEngine(Path folder, int workers, int cores, long memory) {
    this(folder, workers, cores, memory, ComputedCopyMode.AUTO);
  }

  public InProcessEngine(
      Path folder, int workers, int cores, long memory, ComputedCopyMode computedCopies) {
    for (int i = 0; i < workers; i++) {
      WorkerId id = new WorkerId("w" + i);
      equipment.put(
          id,
          new WorkerResourceSpec(
              id, List.of(folder.resolve(id.name())), cores, memory, computedCopies));
    }
    equipment.keySet().forEach(this::start);
  }

  public List<WorkerId> workers() {
    return List.copyOf(equipment.keySet());
  }

  /** Sets the observers for the tasks that start from now on. */
  public void observe(OperatorObserverFactory replacement) {
    observers = replacement;
  }

  @Override
  public AttemptExecution open(long attempt) {
    return engine.open(attempt);
  }

  /** A worker in its latest run, perhaps killed, for a look at its files or its memory. */
  @Override
  public Worker link(WorkerId id) {
    return Objects.requireNonNull(running.get(id), () -> "there is no worker " + id);
  }

  /**
   * Kills a worker, so that calls to it fail until it is restarted. This waits for its tasks to
   * stop, so it must not be called from a task.
   */
  public void kill(WorkerId id) {
    link(id).close();
  }

  /**
   * Kills a worker and starts it again on the same folder. It keeps its synced files and loses its
   * task outputs.
   */
  public void restart(WorkerId id) {
    kill(id);
    start(id);
  }

  private void start(WorkerId id) {
    running.put(
        id,
        new Worker(
            Objects.requireNonNull(equipment.get(id)),
            this,
            InstantSource.system(),
            (stage, task) -> observers.of(stage, task)));
  }

  @Override
  public void close() {
    engine.close();
    running.values().forEach(Worker::close);
  }
}
