/** The seam between the job runner, which decides what runs where, and whatever runs it. */
@NullMarked
package io.stowage.protocol.engine;

import org.jspecify.annotations.NullMarked;
