/** An operator's errands that take the cluster a while. */
@NullMarked
package io.stowage.cli.upkeep;

import org.jspecify.annotations.NullMarked;
