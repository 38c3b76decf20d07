package io.stowage.protocol.link;

import java.util.List;

/**
 * The first request for some shuffle partitions on one worker. If they are small, their blocks come
 * with the response and no other request is needed.
 *
 * @param byteLimit how many bytes of blocks may come with the response
 */
public record OpenShuffleRequest(
    long attempt, ShuffleReadSpec readSpec, List<ShufflePartitionId> partitions, long byteLimit) {
  public OpenShuffleRequest {
    partitions = List.copyOf(partitions);
  }
}
