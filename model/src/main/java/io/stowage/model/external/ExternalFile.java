package io.stowage.model.external;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.type.Value;
import java.util.Map;

/**
 * A file of an external table.
 *
 * @param rows an estimate
 * @param interval where its rows are routed, if the table claims a partitioning
 * @param constants the fields, by position, that have one value in all its rows, such as those that
 *     its folders name
 * @param splittable whether ranges of its bytes can be read apart
 */
public record ExternalFile(
    StoredObject object,
    long rows,
    RoutingInterval interval,
    Map<Integer, Value> constants,
    boolean splittable) {
  public ExternalFile {
    constants = Map.copyOf(constants);
  }
}
