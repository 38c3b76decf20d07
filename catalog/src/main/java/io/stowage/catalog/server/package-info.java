/** A catalog node: one member of the group, on one port. */
@NullMarked
package io.stowage.catalog.server;

import org.jspecify.annotations.NullMarked;
