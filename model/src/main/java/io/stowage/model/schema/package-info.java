/** Schemas, views and the names of objects, and the commands that change them. */
@NullMarked
package io.stowage.model.schema;

import org.jspecify.annotations.NullMarked;
