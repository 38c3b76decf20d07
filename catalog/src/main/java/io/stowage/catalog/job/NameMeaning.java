package io.stowage.catalog.job;

import io.stowage.model.schema.ObjectNames;

/**
 * The schema in which a keyed job of cluster version 5 found a name that it gave without one.
 *
 * @param path tells apart the search paths of one transaction
 */
public record NameMeaning(int path, String name, Use use, String schema) {
  /** What the job did under the name. */
  public enum Use {
    READ,
    WRITE,
    CREATE,
    /** Stands for more names than could be kept. Its name is their digest. */
    TOO_MANY
  }

  public String object() {
    return ObjectNames.of(schema, name);
  }
}
