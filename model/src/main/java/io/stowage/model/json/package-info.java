/** Reads, normalizes and orders JSON texts. */
@NullMarked
package io.stowage.model.json;

import org.jspecify.annotations.NullMarked;
