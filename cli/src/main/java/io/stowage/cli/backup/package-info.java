/** Copies a whole cluster to a location, and restores it from there into a new one. */
@NullMarked
package io.stowage.cli.backup;

import org.jspecify.annotations.NullMarked;
