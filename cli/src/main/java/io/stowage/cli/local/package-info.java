/** Runs a whole cluster on this machine, with one process for each node. */
@NullMarked
package io.stowage.cli.local;

import org.jspecify.annotations.NullMarked;
