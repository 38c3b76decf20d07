/**
 * Plans each kind of statement for one attempt: what Begin must verify, what runs on the workers,
 * and what Commit publishes.
 */
@NullMarked
package io.stowage.coordinator.statement;

import org.jspecify.annotations.NullMarked;
