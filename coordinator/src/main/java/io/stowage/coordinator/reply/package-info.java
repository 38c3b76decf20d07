/** What a statement gives back to its client: a tag, rows, or a place to send rows to. */
@NullMarked
package io.stowage.coordinator.reply;

import org.jspecify.annotations.NullMarked;
