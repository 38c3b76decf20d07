/** What must be true of a run besides its answer. */
@NullMarked
package io.stowage.acceptance.fuzz.check;

import org.jspecify.annotations.NullMarked;
