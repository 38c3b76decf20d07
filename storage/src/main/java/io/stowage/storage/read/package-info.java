/** Scans our own files, decoding only what a filter may let through. */
@NullMarked
package io.stowage.storage.read;

import org.jspecify.annotations.NullMarked;
