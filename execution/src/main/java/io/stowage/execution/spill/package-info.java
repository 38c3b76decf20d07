/** Batches that wait on disk because memory has no room for them. */
@NullMarked
package io.stowage.execution.spill;

import org.jspecify.annotations.NullMarked;
