/**
 * One client's connection: its settings, its transaction block and the statement that it is
 * running.
 */
@NullMarked
package io.stowage.coordinator.session;

import org.jspecify.annotations.NullMarked;
