package io.stowage.catalog.reply;

import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * The co-location group in which one user's tables of one schema start.
 *
 * @param versions the values of it that tables have now, perhaps none. For a table that exists,
 *     those of the schema's owner stand in if there are none.
 */
public record GroupFamily(long id, List<ColocationGroup> versions) {
  /** Never 0, which is the id of {@link ColocationGroup#CLUSTER}. */
  public static long idOf(String owner, String table) {
    return KeyHash.of(List.of(new Value.Text(owner), new Value.Text(ObjectNames.schemaOf(table))))
        | 1;
  }
}
