/** Requests, replies and stored records as bytes. */
@NullMarked
package io.stowage.catalog.codec;

import org.jspecify.annotations.NullMarked;
