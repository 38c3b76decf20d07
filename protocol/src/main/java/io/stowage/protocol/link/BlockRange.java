package io.stowage.protocol.link;

/** The blocks of one lane from {@code from} up to {@code to}. */
public record BlockRange(long attempt, Arrangement arrangement, Lane lane, int from, int to) {}
