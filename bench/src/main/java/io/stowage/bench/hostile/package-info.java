/**
 * A fuzzer of statements and data that try to exhaust a node. A freight night runs beside it, and
 * must not be affected.
 */
@NullMarked
package io.stowage.bench.hostile;

import org.jspecify.annotations.NullMarked;
