/**
 * A fuzzer of statements and data that try to exhaust a node, run beside a night that must not
 * notice.
 */
@NullMarked
package io.stowage.bench.hostile;

import org.jspecify.annotations.NullMarked;
