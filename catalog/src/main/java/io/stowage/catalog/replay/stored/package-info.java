/** What snapshots of older cluster versions hold, and only the replaying of their logs uses. */
@NullMarked
package io.stowage.catalog.replay.stored;

import org.jspecify.annotations.NullMarked;
