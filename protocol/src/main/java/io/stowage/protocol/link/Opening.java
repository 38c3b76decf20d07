package io.stowage.protocol.link;

import java.util.List;

/**
 * The first request for some shuffle partitions on one worker. If they are small, their blocks come
 * with the response and no other request is needed.
 *
 * @param byteLimit how many bytes of blocks may come with the response
 */
public record Opening(long attempt, Arrangement arrangement, List<Lane> lanes, long byteLimit) {
  public Opening {
    lanes = List.copyOf(lanes);
  }
}
