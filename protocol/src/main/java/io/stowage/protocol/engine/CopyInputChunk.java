package io.stowage.protocol.engine;

import io.stowage.model.stage.ImmutableBytes;

/**
 * A chunk of the input of COPY FROM. It holds only whole records, and no header.
 *
 * @param firstLine the line of the input that the chunk starts at, for errors
 */
public record CopyInputChunk(ImmutableBytes bytes, long firstLine, ResultRowFormat.Copy form) {}
