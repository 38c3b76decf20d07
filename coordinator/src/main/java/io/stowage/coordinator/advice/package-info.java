/**
 * Finds the changes of layout that would save most, by planning recorded jobs again as if each
 * change had been made.
 */
@NullMarked
package io.stowage.coordinator.advice;

import org.jspecify.annotations.NullMarked;
