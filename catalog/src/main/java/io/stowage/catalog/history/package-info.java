/** The jobs that have ended and their keys, kept compressed. */
@NullMarked
package io.stowage.catalog.history;

import org.jspecify.annotations.NullMarked;
