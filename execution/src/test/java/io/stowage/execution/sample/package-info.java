/** Random rows for tests, and plain ways to judge them. */
@NullMarked
package io.stowage.execution.sample;

import org.jspecify.annotations.NullMarked;
