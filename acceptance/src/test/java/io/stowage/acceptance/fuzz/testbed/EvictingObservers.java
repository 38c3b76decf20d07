package io.stowage.acceptance.fuzz.testbed;

import io.stowage.execution.task.OperatorOutputObserver;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.scheduler.TaskEvictedException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Evicts the first run of every eighth task after some of its operators' batches, as a full worker
 * would, and at the latest when it has output. The other observers see every run, since one with
 * few batches and no output is not evicted after all.
 */
final class EvictingObservers implements OperatorObserverFactory {
  private static final int TASKS_PER_EVICTION = 8;
  private static final int MOST_BATCHES = 8;
  private static final int ROOT = 0;

  private final OperatorObserverFactory others;
  private final Set<List<Long>> started = ConcurrentHashMap.newKeySet();

  EvictingObservers(OperatorObserverFactory others) {
    this.others = others;
  }

  @Override
  public OperatorOutputObserver of(Stage stage, Task task) {
    List<Long> key = List.of(stage.attempt(), (long) task.id());
    SplittableRandom random = new SplittableRandom(key.hashCode());
    OperatorOutputObserver other = others.of(stage, task);
    if (!started.add(key) || random.nextInt(TASKS_PER_EVICTION) > 0) {
      return other;
    }
    AtomicInteger left = new AtomicInteger(1 + random.nextInt(MOST_BATCHES));
    return (node, plan, batch) -> {
      other.observe(node, plan, batch);
      if (left.decrementAndGet() <= 0 || node == ROOT) {
        throw new TaskEvictedException();
      }
    };
  }
}
