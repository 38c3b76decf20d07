/** Schemas, views and comments, and the workspaces that hold transactions and temporary tables. */
@NullMarked
package io.stowage.catalog.schema;

import org.jspecify.annotations.NullMarked;
