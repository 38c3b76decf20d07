/** Compares patched outputs with full runs. */
@NullMarked
package io.stowage.acceptance.patch;

import org.jspecify.annotations.NullMarked;
