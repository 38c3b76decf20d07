package io.stowage.model.table;

import java.util.OptionalLong;

/**
 * What a plan takes for granted about one table. Begin verifies it.
 *
 * @param dataVersion present only if the plan is right because of what the rows are, such as a
 *     unique key
 */
public record Assumption(String table, long layoutVersion, OptionalLong dataVersion) {
  public boolean holdsFor(Table current) {
    return current.layoutVersion() == layoutVersion
        && dataVersion.orElse(current.dataVersion()) == current.dataVersion();
  }
}
