package io.stowage.model.external;

import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;

/**
 * The bucket that an Iceberg table's manifest claims for one file. Files of one table may have
 * different counts, since its partition spec can change.
 *
 * @param field the position of the key among the table's fields
 * @param bucket zero for a file of NULL keys
 */
public record FileBucket(int field, int bucket, int buckets) {
  /** Where its rows should be under a routing of buckets, whose modulus divides their count. */
  public RoutingInterval intervalUnder(Routing routing) {
    return IcebergBucketHash.of(routing).orElseThrow().intervalOf(bucket, buckets);
  }
}
