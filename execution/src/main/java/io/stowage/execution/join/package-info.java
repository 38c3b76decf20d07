/**
 * Hash and merge joins. Both find each probe row's candidates, and share what is then done with
 * them.
 */
@NullMarked
package io.stowage.execution.join;

import org.jspecify.annotations.NullMarked;
