/** Shows the progress of jobs on one line of a terminal. */
@NullMarked
package io.stowage.cli.progress;

import org.jspecify.annotations.NullMarked;
