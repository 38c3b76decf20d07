/**
 * The physical properties that operators require and that inputs offer, and how the two are
 * matched.
 */
@NullMarked
package io.stowage.optimizer.property;

import org.jspecify.annotations.NullMarked;
