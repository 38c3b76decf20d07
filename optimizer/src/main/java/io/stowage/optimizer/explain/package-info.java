/** Why a plan moves or sorts rows where it does, and why it need not where it does not. */
@NullMarked
package io.stowage.optimizer.explain;

import org.jspecify.annotations.NullMarked;
