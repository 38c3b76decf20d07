package io.stowage.execution.task;

import io.stowage.execution.filter.KeyFilter;
import io.stowage.execution.join.BuildSide;
import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Counters;
import io.stowage.model.type.Measure;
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
final class SharedBuilds implements Resource {
  private static final long MILLIS_BETWEEN_CANCEL_CHECKS = 50;

  /**
   * A loaded build side, its run-time filters for the probe side, and the row counts of its plan
   * nodes.
   */
  record Build(BuildSide side, List<KeyFilter> filters, List<Measure> measures) {}

  private final Facilities facilities;
  private final Map<Integer, ReentrantLock> locks = new ConcurrentHashMap<>();
  private final Map<Integer, Build> builds = new ConcurrentHashMap<>();
  private final List<TaskContext> contexts = new ArrayList<>();
  private Counters unreported = Counters.ZERO;

  SharedBuilds(Facilities facilities) {
    this.facilities = facilities;
  }

  /** Nested builds are locked from the root down, in every task, so waiting cannot deadlock. */
  Build get(int node, Cancellation cancellation, Function<TaskContext, Build> loader) {
    ReentrantLock lock = locks.computeIfAbsent(node, _ -> new ReentrantLock());
    acquire(lock, cancellation);
    try {
      Build build = builds.get(node);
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
  synchronized Counters takeCounters() {
    Counters taken = unreported;
    unreported = Counters.ZERO;
    return taken;
  }

  @Override
  public synchronized void close() {
    builds.clear();
    Resource.closeAll(contexts);
    contexts.clear();
  }

  /** The context outlives the loading task, and so does not take on that task's cancellation. */
  private Build load(Function<TaskContext, Build> loader) {
    TaskContext context = facilities.newContext(new Cancellation());
    boolean loaded = false;
    try {
      Build build = loader.apply(context);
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

  private static void acquire(ReentrantLock lock, Cancellation cancellation) {
    try {
      while (!lock.tryLock(MILLIS_BETWEEN_CANCEL_CHECKS, TimeUnit.MILLISECONDS)) {
        cancellation.check();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the task was interrupted", e);
    }
  }
}
