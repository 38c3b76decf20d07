/**
 * What operators ask of their inputs, what inputs have to offer, and when the one meets the other.
 */
@NullMarked
package io.stowage.optimizer.property;

import org.jspecify.annotations.NullMarked;
