/**
 * The interface between the job runner, which decides what runs where, and the engine that runs it.
 */
@NullMarked
package io.stowage.protocol.engine;

import org.jspecify.annotations.NullMarked;
