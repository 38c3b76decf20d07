package io.stowage.protocol.engine;

import java.util.List;

/**
 * The tasks that a worker has given up before they started.
 *
 * @param fetchedBytes what it had downloaded for them in vain
 */
public record SurrenderedTasks(List<Integer> tasks, long fetchedBytes) {
  public static final SurrenderedTasks NONE = new SurrenderedTasks(List.of(), 0);
}
