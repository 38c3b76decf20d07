/**
 * Plans the reading and writing of files outside the cluster: checks locations, lists files, infers
 * their columns, and publishes what the workers wrote.
 */
@NullMarked
package io.stowage.coordinator.external;

import org.jspecify.annotations.NullMarked;
