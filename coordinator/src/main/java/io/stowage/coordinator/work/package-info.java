/**
 * What each kind of statement does in one attempt: what it needs at Begin, what it runs, and what
 * it would publish.
 */
@NullMarked
package io.stowage.coordinator.work;

import org.jspecify.annotations.NullMarked;
