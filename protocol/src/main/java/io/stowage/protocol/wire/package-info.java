/** Protobuf messages for the model's values, and the mappings to and from them. */
@NullMarked
package io.stowage.protocol.wire;

import org.jspecify.annotations.NullMarked;
