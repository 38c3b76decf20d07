/** Converts the catalog's requests, replies and stored records to protobuf messages and back. */
@NullMarked
package io.stowage.catalog.codec;

import org.jspecify.annotations.NullMarked;
