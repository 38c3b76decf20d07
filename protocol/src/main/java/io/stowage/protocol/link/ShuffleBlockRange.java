package io.stowage.protocol.link;

import java.util.Optional;

/**
 * A request for the blocks of one shuffle partition from {@code from} up to {@code to}.
 *
 * @param link the state of the reader's link, by which the holder chooses how to encode them
 * @param query if present, its answer is sent instead of the blocks
 */
public record ShuffleBlockRange(
    long attempt,
    ShuffleReadSpec readSpec,
    ShufflePartitionId partition,
    int from,
    int to,
    LinkState link,
    Optional<FingerprintQuery> query) {}
