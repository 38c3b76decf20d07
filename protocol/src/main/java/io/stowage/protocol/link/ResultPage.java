package io.stowage.protocol.link;

import io.stowage.protocol.engine.EncodedResultRows;

/**
 * One page of a result.
 *
 * @param pages the total number of pages in its task output
 */
public record ResultPage(EncodedResultRows rows, int pages) {}
