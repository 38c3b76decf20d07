/**
 * The catalog's state machine: the same commands in the same order always give the same state and
 * replies.
 */
@NullMarked
package io.stowage.catalog.state;

import org.jspecify.annotations.NullMarked;
