/** Parses the rows that clients send with COPY, and formats result rows for them. */
@NullMarked
package io.stowage.worker.text;

import org.jspecify.annotations.NullMarked;
