/** Counts that any part of a process may raise, and that its node reports. */
@NullMarked
package io.stowage.model.metric;

import org.jspecify.annotations.NullMarked;
