/** Runs queries of small virtual tables row by row, without a plan or a worker. */
@NullMarked
package io.stowage.sql.interpreter;

import org.jspecify.annotations.NullMarked;
