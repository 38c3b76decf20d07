/**
 * Turns a logical query into a checked physical plan, and re-plans the rest of a job while it runs.
 */
@NullMarked
package io.stowage.optimizer;

import org.jspecify.annotations.NullMarked;
