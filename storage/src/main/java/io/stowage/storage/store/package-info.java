/**
 * A worker's folder of immutable files. A file is either complete or absent, and is durable once it
 * is synced.
 */
@NullMarked
package io.stowage.storage.store;

import org.jspecify.annotations.NullMarked;
