/** A whole cluster on this machine, one process for each node. */
@NullMarked
package io.stowage.cli.local;

import org.jspecify.annotations.NullMarked;
