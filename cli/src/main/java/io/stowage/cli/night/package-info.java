/** A night of jobs: which waits for which, and their submission. */
@NullMarked
package io.stowage.cli.night;

import org.jspecify.annotations.NullMarked;
