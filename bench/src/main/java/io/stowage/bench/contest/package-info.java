/**
 * Several systems take turns at the same jobs on the same cores, and are compared round by round.
 */
@NullMarked
package io.stowage.bench.contest;

import org.jspecify.annotations.NullMarked;
