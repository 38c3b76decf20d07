package io.stowage.model.stage;

/**
 * What a task spent its time on, from its arrival at a worker to its outcome there, in
 * microseconds.
 *
 * @param input until the rows of its exchanges had arrived
 * @param queue while other tasks had the worker's cores
 * @param cpu on a processor
 * @param stalled with its turn but without a processor: the machine ran something else, the garbage
 *     collector paused it, or it waited for a lock or for rows that came late
 * @param disk waiting to read
 * @param copy until its files had been synced here and on a second machine
 */
public record TaskTimes(long input, long queue, long cpu, long stalled, long disk, long copy) {
  public static final TaskTimes ZERO = new TaskTimes(0, 0, 0, 0, 0, 0);

  public long total() {
    return input + queue + cpu + stalled + disk + copy;
  }
}
