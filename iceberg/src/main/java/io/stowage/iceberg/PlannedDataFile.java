package io.stowage.iceberg;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.FileBucket;
import io.stowage.model.layout.SortField;
import java.util.List;
import java.util.Optional;

/**
 * A data file, and what its manifest claims about its rows.
 *
 * @param buckets one for each field that its partition spec buckets
 */
record PlannedDataFile(ExternalFile file, List<FileBucket> buckets, List<SortField> order) {
  Optional<FileBucket> bucketOf(int field) {
    return buckets.stream().filter(bucket -> bucket.field() == field).findFirst();
  }
}
