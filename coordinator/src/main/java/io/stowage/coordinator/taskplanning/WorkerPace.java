package io.stowage.coordinator.taskplanning;

import io.stowage.protocol.engine.ClusterLoad;

/**
 * How quickly a worker would get through further work.
 *
 * @param neighbours the workers of its machine, itself included
 * @param speed as {@link ClusterLoad#speed}
 * @param queue its unfinished tasks for each core
 * @param hasBusyLink whether it would rather share its bytes out than take more of them
 */
record WorkerPace(
    String machine, int neighbours, int cores, double speed, double queue, boolean hasBusyLink) {
  /** With up to so many tasks for each core, a further one finds a core free. */
  private static final double HARMLESS_QUEUE = 0.5;

  /** How many times longer a task takes here than on an idle worker of typical speed. */
  double slowness() {
    return slownessBeside(0);
  }

  /**
   * Likewise, but a queue that is shorter than the usual one earns nothing. It is known only from
   * heartbeats, so every job would rush there.
   */
  double slownessBeside(double usualQueue) {
    return (1 + Math.max(0, Math.max(queue, usualQueue) - HARMLESS_QUEUE)) / speed;
  }
}
