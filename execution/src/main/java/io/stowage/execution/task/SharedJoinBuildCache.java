package io.stowage.execution.task;

import io.stowage.execution.filter.RuntimeJoinFilter;
import io.stowage.execution.join.SharedJoinBuildSide;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/**
 * Caches the broadcast build sides of a stage, which are the same for all of a worker's tasks. The
 * first task that needs one loads it while the others wait. If that task fails or is cancelled, the
 * next one tries.
 */
final class SharedJoinBuildCache implements CloseableResource {
  private static final long MILLIS_BETWEEN_CANCEL_CHECKS = 50;

  /**
   * A loaded build side, its run-time filters for the probe side, and the row counts of its plan
   * nodes.
   */
  record LoadedBuild(
      SharedJoinBuildSide side, List<RuntimeJoinFilter> filters, List<DataSize> measures) {}

  private final SharedWorkerResources resources;
  private final Map<Integer, ReentrantLock> locks = new ConcurrentHashMap<>();
  private final Map<Integer, LoadedBuild> builds = new ConcurrentHashMap<>();
  private final List<TaskContext> contexts = new ArrayList<>();
  private TaskCounters unreported = TaskCounters.ZERO;

  SharedJoinBuildCache(SharedWorkerResources resources) {
    this.resources = resources;
  }

  /** Nested builds are locked from the root down, in every task, so waiting cannot deadlock. */
  LoadedBuild get(int node, TaskCheckpoint checkpoint, Function<TaskContext, LoadedBuild> loader) {
    ReentrantLock lock = locks.computeIfAbsent(node, _ -> new ReentrantLock());
    acquire(lock, checkpoint);
    try {
      LoadedBuild build = builds.get(node);
      if (build == null) {
        build = load(loader);
        builds.put(node, build);
      }
      return build;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns and resets the counters of the loading work. The first task that succeeds afterwards
   * reports them as its own.
   */
  synchronized TaskCounters takeCounters() {
    TaskCounters taken = unreported;
    unreported = TaskCounters.ZERO;
    return taken;
  }

  @Override
  public synchronized void close() {
    builds.clear();
    CloseableResource.closeAll(contexts);
    contexts.clear();
  }

  /** The context outlives the loading task, and so does not take on that task's cancellation. */
  private LoadedBuild load(Function<TaskContext, LoadedBuild> loader) {
    TaskContext context = resources.newContext(new CancellationToken());
    boolean loaded = false;
    try {
      LoadedBuild build = loader.apply(context);
      keep(context);
      loaded = true;
      return build;
    } finally {
      if (!loaded) {
        context.close();
      }
    }
  }

  private synchronized void keep(TaskContext context) {
    contexts.add(context);
    unreported = unreported.plus(context.counters());
  }

  private static void acquire(ReentrantLock lock, TaskCheckpoint checkpoint) {
    try {
      while (!lock.tryLock(MILLIS_BETWEEN_CANCEL_CHECKS, TimeUnit.MILLISECONDS)) {
        checkpoint.check();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the task was interrupted", e);
    }
  }
}
