package io.stowage.protocol.engine;

import io.stowage.model.stage.Bytes;

/**
 * Whole records of a COPY's input, end to end and without its header.
 *
 * @param firstLine the line of the input that the chunk starts at, for errors
 */
public record InputChunk(Bytes bytes, long firstLine, RowForm.Copy form) {}
