package io.stowage.model.external;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A file of an external table.
 *
 * @param rows an estimate
 * @param constants the fields, by position, that have one value in all its rows, such as those that
 *     its folders name
 * @param splittable whether ranges of its bytes can be read apart
 * @param bucket present if the table claims a partitioning
 * @param deletes the files that list which of its rows are deleted
 */
public record ExternalFile(
    StoredObject object,
    long rows,
    Map<Integer, Value> constants,
    boolean splittable,
    Optional<FileBucket> bucket,
    List<IcebergDeleteFile> deletes) {
  public ExternalFile {
    constants = Map.copyOf(constants);
    deletes = List.copyOf(deletes);
  }

  /** A file that belongs to no Iceberg table. */
  public ExternalFile(
      StoredObject object, long rows, Map<Integer, Value> constants, boolean splittable) {
    this(object, rows, constants, splittable, Optional.empty(), List.of());
  }

  /** A file of which nothing is known. */
  public static ExternalFile of(StoredObject object) {
    return new ExternalFile(object, 0, Map.of(), false);
  }

  public ExternalFile inBucket(Optional<FileBucket> claimed) {
    return new ExternalFile(object, rows, constants, splittable, claimed, deletes);
  }

  /** Where its rows should be routed, in a scan that delivers this distribution. */
  public RoutingInterval intervalIn(Distribution distribution) {
    return distribution instanceof Distribution.Partitioned spread
        ? bucket.orElseThrow().intervalUnder(spread.scheme().routing())
        : RoutingInterval.ALL;
  }
}
