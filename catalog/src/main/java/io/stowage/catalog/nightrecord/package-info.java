/** What the catalog keeps of a night, and what {@code stowage run} asks of that. */
@NullMarked
package io.stowage.catalog.nightrecord;

import org.jspecify.annotations.NullMarked;
