package io.stowage.protocol.link;

import io.stowage.protocol.engine.TextRows;
import java.util.OptionalInt;

/**
 * Some rows of a result.
 *
 * @param next the position of the following page, unless this is the last
 */
public record TextPage(TextRows rows, OptionalInt next) {}
