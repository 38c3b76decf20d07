package io.stowage.protocol.link;

/**
 * A request for the blocks of one shuffle partition from {@code from} up to {@code to}.
 *
 * @param compress whether the link is so slow that the holder should compress them once more, if it
 *     has the time
 */
public record ShuffleBlockRange(
    long attempt,
    ShuffleReadSpec readSpec,
    ShufflePartitionId partition,
    int from,
    int to,
    boolean compress) {}
