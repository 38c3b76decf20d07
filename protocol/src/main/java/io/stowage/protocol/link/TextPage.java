package io.stowage.protocol.link;

import io.stowage.protocol.engine.TextRows;

/**
 * Some rows of a result.
 *
 * @param pages how many its piece has in all
 */
public record TextPage(TextRows rows, int pages) {}
