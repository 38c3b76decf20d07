/** What a step of a plan costs, and how wide an exchange should be. */
@NullMarked
package io.stowage.optimizer.cost;

import org.jspecify.annotations.NullMarked;
