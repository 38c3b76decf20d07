package io.stowage.protocol.engine;

import io.stowage.model.stage.Bytes;

/**
 * Some rows of a result. Each value is a big-endian 32-bit length, -1 for NULL, and then that many
 * bytes of PostgreSQL's text form: the body of a DataRow message.
 */
public record TextRows(int rows, Bytes values) {}
