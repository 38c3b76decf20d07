/** Which founding of its catalog a node belongs to, and how it remembers that. */
@NullMarked
package io.stowage.protocol.origin;

import org.jspecify.annotations.NullMarked;
