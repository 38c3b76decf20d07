package io.stowage.protocol.link;

import io.stowage.protocol.engine.WorkerActivity;
import java.util.List;

/**
 * How busy a worker is, as its heartbeats say.
 *
 * @param tasksPerCore its unfinished tasks, whatever they wait for
 * @param computing whether a task has a core, or waits for one
 * @param transferring whether a task waits for its input, or for a copy of its output
 * @param copying the attempts whose files it is still copying, perhaps after they have ended
 */
public record WorkerLoad(
    NetworkLinkLoad link,
    double tasksPerCore,
    boolean computing,
    boolean transferring,
    List<Long> copying,
    WorkerActivity activity,
    CordonState cordon,
    WorkerPace pace) {
  public static final WorkerLoad IDLE = of(NetworkLinkLoad.IDLE);

  public WorkerLoad {
    copying = List.copyOf(copying);
  }

  /** The load of a worker that is not cordoned. */
  public WorkerLoad(
      NetworkLinkLoad link,
      double tasksPerCore,
      boolean computing,
      boolean transferring,
      List<Long> copying,
      WorkerActivity activity) {
    this(
        link,
        tasksPerCore,
        computing,
        transferring,
        copying,
        activity,
        CordonState.NONE,
        WorkerPace.UNKNOWN);
  }

  /** A load without the figures that are only shown to people. */
  public WorkerLoad(
      NetworkLinkLoad link,
      double tasksPerCore,
      boolean computing,
      boolean transferring,
      List<Long> copying) {
    this(link, tasksPerCore, computing, transferring, copying, WorkerActivity.NONE);
  }

  public WorkerLoad with(CordonState state) {
    return new WorkerLoad(
        link, tasksPerCore, computing, transferring, copying, activity, state, pace);
  }

  public WorkerLoad with(WorkerPace measured) {
    return new WorkerLoad(
        link, tasksPerCore, computing, transferring, copying, activity, cordon, measured);
  }

  /** The load of a worker that has no tasks. */
  public static WorkerLoad of(NetworkLinkLoad link) {
    return new WorkerLoad(link, 0, false, false, List.of());
  }
}
