/** Pools, priorities and deadlines, by which jobs share a cluster. */
@NullMarked
package io.stowage.model.scheduling;

import org.jspecify.annotations.NullMarked;
