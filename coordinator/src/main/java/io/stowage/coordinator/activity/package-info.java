/**
 * What coordinators know only in memory and show to people: unfinished jobs, recent plans, repairs
 * under way, and the load of the workers.
 */
@NullMarked
package io.stowage.coordinator.activity;

import org.jspecify.annotations.NullMarked;
