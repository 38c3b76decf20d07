package io.stowage.protocol.link;

/**
 * How busy a worker is, as its heartbeats say.
 *
 * @param tasksPerCore its unfinished tasks, whether they wait for a core or for the link
 */
public record WorkerLoad(LinkLoad link, double tasksPerCore) {
  public static final WorkerLoad IDLE = new WorkerLoad(LinkLoad.IDLE, 0);
}
