package io.stowage.catalog.reply;

import io.stowage.model.table.View;
import java.util.Map;
import java.util.Optional;

/**
 * A schema, a view, or a table that has comments.
 *
 * @param name as in {@link io.stowage.model.schema.ObjectNames}
 * @param comments by the column's name, and under {@link #ITSELF} for the object
 */
public record SchemaObject(
    long id, String name, String owner, Optional<View> view, Map<String, String> comments) {
  /** No column has this name. */
  public static final String ITSELF = "";
}
