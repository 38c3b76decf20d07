/** A worker's folder of immutable files: whole or absent, and durable once synced. */
@NullMarked
package io.stowage.storage.store;

import org.jspecify.annotations.NullMarked;
