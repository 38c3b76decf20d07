package io.stowage.protocol.link;

import io.stowage.protocol.engine.TextRows;

/**
 * One page of a result.
 *
 * @param pages the total number of pages in its task output
 */
public record TextPage(TextRows rows, int pages) {}
