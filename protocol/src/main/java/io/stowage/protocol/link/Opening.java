package io.stowage.protocol.link;

import java.util.List;

/**
 * The first question about some lanes on one worker, and while they are small the only one.
 *
 * @param byteLimit how much of their blocks may come with the answer
 */
public record Opening(long attempt, Arrangement arrangement, List<Lane> lanes, long byteLimit) {
  public Opening {
    lanes = List.copyOf(lanes);
  }
}
