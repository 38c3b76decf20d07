/** Accounts for a worker's memory, and decides how much of it each operator may reserve. */
@NullMarked
package io.stowage.execution.memory;

import org.jspecify.annotations.NullMarked;
