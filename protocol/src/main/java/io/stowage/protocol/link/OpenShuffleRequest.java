package io.stowage.protocol.link;

import java.util.List;

/**
 * The first request for some shuffle partitions on one worker. If they are small, their blocks come
 * with the response and no other request is needed.
 *
 * @param byteLimit how many bytes of blocks may come with the response
 * @param link the state of the reader's link, by which the holder chooses how to encode them
 */
public record OpenShuffleRequest(
    long attempt,
    ShuffleReadSpec readSpec,
    List<ShufflePartitionId> partitions,
    long byteLimit,
    LinkState link) {
  public OpenShuffleRequest {
    partitions = List.copyOf(partitions);
  }
}
