package io.stowage.protocol.link;

/**
 * A request for the blocks of one shuffle partition from {@code from} up to {@code to}.
 *
 * @param compress whether the link is so slow that the holder should compress them once more, if it
 *     has the time
 */
public record BlockRange(
    long attempt, Arrangement arrangement, Lane lane, int from, int to, boolean compress) {}
