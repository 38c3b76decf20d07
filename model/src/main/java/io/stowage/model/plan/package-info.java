/**
 * Logical and physical plans. An operator holds only its own parameters; a plan ties it to its
 * inputs.
 */
@NullMarked
package io.stowage.model.plan;

import org.jspecify.annotations.NullMarked;
