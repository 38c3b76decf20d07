package io.stowage.protocol.engine;

import io.stowage.model.stage.Bytes;

/**
 * Whole records of a COPY's input, without its header.
 *
 * @param firstLine the line of the input that the chunk starts at, for errors
 * @param quoted whether the format is COPY's csv; if not it is COPY's text, with backslash escapes
 */
public record CsvChunk(
    Bytes utf8,
    long firstLine,
    boolean quoted,
    char delimiter,
    char quote,
    char escape,
    String nullText) {}
