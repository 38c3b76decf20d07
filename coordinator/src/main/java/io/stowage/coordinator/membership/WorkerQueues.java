package io.stowage.coordinator.membership;

import io.stowage.model.table.WorkerId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Says how much work a new job would find on each worker. Heartbeats are too old for that: many
 * small jobs start between two of them, and would all choose alike. So this coordinator counts its
 * own messages as they come and go, and takes only the other coordinators' from heartbeats. Safe
 * for many threads.
 */
final class WorkerQueues {
  /** The weight of the latest heartbeat. */
  private static final double RECENT_WEIGHT = 0.3;

  /**
   * All for each core.
   *
   * @param ownTurns as the tasks, but a message counts once at most, since jobs take turns
   */
  private record Queue(double ownTasks, double ownTurns, double othersTasks) {
    static final Queue EMPTY = new Queue(0, 0, 0);

    Queue plus(Queue more) {
      return new Queue(ownTasks + more.ownTasks, ownTurns + more.ownTurns, othersTasks);
    }

    Queue afterHeartbeat(double tasksPerCore) {
      double others = tasksPerCore - ownTasks;
      return new Queue(ownTasks, ownTurns, othersTasks + RECENT_WEIGHT * (others - othersTasks));
    }
  }

  private final Map<WorkerId, Queue> queues = new ConcurrentHashMap<>();

  /** Returns what to run when the message has been answered. */
  Runnable noteMessage(WorkerId worker, double tasksPerCore) {
    double turns = Math.min(1, tasksPerCore);
    queues.merge(worker, new Queue(tasksPerCore, turns, 0), Queue::plus);
    return () -> queues.merge(worker, new Queue(-tasksPerCore, -turns, 0), Queue::plus);
  }

  void noteHeartbeat(WorkerId worker, double tasksPerCore) {
    queues.compute(
        worker, (_, queue) -> (queue == null ? Queue.EMPTY : queue).afterHeartbeat(tasksPerCore));
  }

  double queueOf(WorkerId worker) {
    Queue queue = queues.getOrDefault(worker, Queue.EMPTY);
    return Math.max(0, queue.ownTurns()) + Math.max(0, queue.othersTasks());
  }
}
