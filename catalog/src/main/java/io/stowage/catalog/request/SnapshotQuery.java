package io.stowage.catalog.request;

/**
 * A query that is answered as of the moment of a {@link CatalogQuery.OpenListingSnapshot}. It is
 * rejected with OBJECT_NOT_IN_PREREQUISITE_STATE if the leader does not have that snapshot.
 */
public record SnapshotQuery<R>(long snapshot, CatalogQuery<R> query) implements CatalogRead<R> {
  /** Whether a snapshot has the answer to this query. */
  public static boolean covers(CatalogQuery<?> query) {
    return query instanceof CatalogQuery.ListTables
        || query instanceof CatalogQuery.ListPartitions
        || query instanceof CatalogQuery.ListSecondLayoutsAfter
        || query instanceof CatalogQuery.ListSchemaObjects
        || query instanceof CatalogQuery.ReadFirstManifestPage
        || query instanceof CatalogQuery.ReadNextManifestPage
        || query instanceof CatalogQuery.ListTableHistory
        || query instanceof CatalogQuery.ListUsers
        || query instanceof CatalogQuery.ListGrantsAfter
        || query instanceof CatalogQuery.ListLocations
        || query instanceof CatalogQuery.ReadVisibility;
  }
}
