/** Folds the inputs of joins that multiply rows, where only an aggregate reads the result. */
@NullMarked
package io.stowage.optimizer.fold;

import org.jspecify.annotations.NullMarked;
