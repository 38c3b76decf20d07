package io.stowage.coordinator.external;

import java.util.Map;
import java.util.Optional;

/**
 * What one plan reads and writes outside the cluster.
 *
 * @param tables by name
 * @param sink takes the rows of the plan's write in place of a table
 */
public record ExternalData(Map<String, ExternalTable> tables, Optional<ExternalSink> sink) {
  public static final ExternalData NONE = new ExternalData(Map.of(), Optional.empty());
}
