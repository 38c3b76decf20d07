package io.stowage.iceberg;

import com.google.common.math.IntMath;
import io.stowage.model.external.FileBucket;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds the layout that all of some data files claim. The table's current spec and sort order say
 * nothing about files that were written earlier.
 *
 * <pre>
 *   a   bucket(8, id)    sorted by (id, at)
 *   b   bucket(12, id)   sorted by (id)
 *   all bucket(4, id)    sorted by (id)
 * </pre>
 */
final class CommonFileLayout {
  private CommonFileLayout() {}

  /** Of several bucketed fields, the one with the most buckets is chosen. */
  static Optional<TablePartitioning.Partitioned> partitioning(
      Collection<PlannedDataFile> files, List<Field> fields) {
    return files.stream()
        .limit(1)
        .flatMap(first -> first.buckets().stream())
        .flatMap(bucket -> partitioningBy(bucket.field(), files, fields).stream())
        .max(Comparator.comparingInt(TablePartitioning.Partitioned::partitions));
  }

  static List<SortField> order(Collection<PlannedDataFile> files) {
    return files.stream()
        .map(PlannedDataFile::order)
        .reduce(CommonFileLayout::commonPrefix)
        .orElse(List.of());
  }

  private static Optional<TablePartitioning.Partitioned> partitioningBy(
      int field, Collection<PlannedDataFile> files, List<Field> fields) {
    int buckets =
        files.stream()
            .mapToInt(file -> file.bucketOf(field).map(FileBucket::buckets).orElse(1))
            .reduce(0, IntMath::gcd);
    if (buckets == 1 || !IcebergBucketHash.supports(buckets)) {
      return Optional.empty();
    }
    Scheme scheme = IcebergBucketHash.scheme(fields.get(field).type(), buckets);
    return Optional.of(new TablePartitioning.Partitioned(scheme, List.of(field), scheme));
  }

  private static List<SortField> commonPrefix(List<SortField> a, List<SortField> b) {
    int length = 0;
    while (length < Math.min(a.size(), b.size()) && a.get(length).equals(b.get(length))) {
      length++;
    }
    return a.subList(0, length);
  }
}
