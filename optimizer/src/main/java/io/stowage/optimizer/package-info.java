/**
 * From a logical query to a checked physical plan, and again for what remains of it once parts have
 * run.
 */
@NullMarked
package io.stowage.optimizer;

import org.jspecify.annotations.NullMarked;
