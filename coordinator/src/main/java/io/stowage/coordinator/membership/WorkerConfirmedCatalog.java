package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/**
 * Refuses requests about tables until a worker has joined the catalog. A catalog that lost its data
 * and was bootstrapped again looks like a new, empty cluster to a coordinator with an empty folder.
 * Only the workers remember the earlier one, and they stop the new one when they join.
 */
public record WorkerConfirmedCatalog(Catalog catalog, ClusterView view) implements Catalog {
  @Override
  public <R> R call(CatalogRequest<R> request) {
    if (concernsTables(request)
        && view.topology().workers().isEmpty()
        && view.refresh().workers().isEmpty()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "no worker has joined this cluster yet; start one, and try again");
    }
    return catalog.call(request);
  }

  @Override
  public List<CatalogMember> members() {
    return catalog.members();
  }

  private static boolean concernsTables(CatalogRequest<?> request) {
    return request instanceof JobCatalogCommand.Submit
        || (request instanceof SnapshotQuery<?> listing && concernsTables(listing.query()))
        || request instanceof CatalogQuery.ListTables
        || request instanceof CatalogQuery.ListPartitions
        || request instanceof JobCatalogCommand.RunAccessCommand
        || (request instanceof CatalogQuery.ReadTables read && !read.needs().isEmpty());
  }
}
