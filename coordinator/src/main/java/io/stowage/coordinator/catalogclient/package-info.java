/**
 * How jobs talk to the catalog: the commands of one job, retries of lost replies, and batching
 * under overload.
 */
@NullMarked
package io.stowage.coordinator.catalogclient;

import org.jspecify.annotations.NullMarked;
