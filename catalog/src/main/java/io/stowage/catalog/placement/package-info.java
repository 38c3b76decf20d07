/** Which workers should hold what: pure functions from the nodes to copysets. */
@NullMarked
package io.stowage.catalog.placement;

import org.jspecify.annotations.NullMarked;
