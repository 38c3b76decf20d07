package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Chooses, for one attempt, which member of each copyset of a narrow group computes on its files.
 *
 * <p>In a group that spans the cluster, every worker leads some copyset already. In a narrow one,
 * two of three would be idle. So while the first member has a core free, it does all the work, from
 * a warm cache. Once it is busy, all members share the work, and the group has three times the
 * cores.
 */
final class NarrowGroupLoadBalancer {
  private static final double BUSY_TASKS_PER_CORE = 1;

  private final Predicate<WorkerId> usable;
  private final ToDoubleFunction<WorkerId> queue;
  private final SplittableRandom random;

  /** {@code queue} gives each worker's unfinished tasks for each core. */
  NarrowGroupLoadBalancer(
      Predicate<WorkerId> usable, ToDoubleFunction<WorkerId> queue, long attempt) {
    this.usable = usable;
    this.queue = queue;
    this.random = new SplittableRandom(attempt);
  }

  /** The same copysets, each starting with its chosen member. */
  List<Copyset> lead(List<Copyset> copysets) {
    return copysets.stream().map(copyset -> copyset.ledBy(leaderOf(copyset))).toList();
  }

  /**
   * Queues are known only from heartbeats, so always taking the shortest would send every job
   * there.
   */
  private WorkerId leaderOf(Copyset copyset) {
    List<WorkerId> members = copyset.members().stream().filter(usable).toList();
    WorkerId leader = members.isEmpty() ? copyset.first() : members.getFirst();
    if (queue.applyAsDouble(leader) <= BUSY_TASKS_PER_CORE) {
      return leader;
    }
    double total = 0;
    for (WorkerId member : members) {
      double weight = Math.pow(1 + queue.applyAsDouble(member), -2);
      total += weight;
      leader = random.nextDouble(total) < weight ? member : leader;
    }
    return leader;
  }
}
