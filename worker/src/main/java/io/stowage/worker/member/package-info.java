/**
 * A worker's dealings with coordinators: joining, heartbeats, and deleting what the catalog says it
 * may.
 */
@NullMarked
package io.stowage.worker.member;

import org.jspecify.annotations.NullMarked;
