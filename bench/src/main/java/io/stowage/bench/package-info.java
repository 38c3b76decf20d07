/** The command line of {@code ./stowage bench}. */
@NullMarked
package io.stowage.bench;

import org.jspecify.annotations.NullMarked;
