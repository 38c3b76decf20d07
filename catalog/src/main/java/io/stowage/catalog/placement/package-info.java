/**
 * Decides which workers should hold which files. These are pure functions from the nodes to
 * copysets.
 */
@NullMarked
package io.stowage.catalog.placement;

import org.jspecify.annotations.NullMarked;
