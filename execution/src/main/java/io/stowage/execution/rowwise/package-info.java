/**
 * Streaming operators that buffer no rows: they generate, project, filter or pass on one batch at a
 * time.
 */
@NullMarked
package io.stowage.execution.rowwise;

import org.jspecify.annotations.NullMarked;
