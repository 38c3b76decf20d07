package io.stowage.catalog.client;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.model.schema.SessionScope;
import java.util.List;

/**
 * Asks every query on behalf of one session. Commands carry their scope in the job's submission.
 */
record SessionCatalog(Catalog catalog, SessionScope scope) implements Catalog {
  @Override
  public <R> R call(CatalogRequest<R> request) {
    return catalog.call(
        request instanceof CatalogQuery<R> query ? new SessionQuery<>(scope, query) : request);
  }

  @Override
  public List<CatalogMember> members() {
    return catalog.members();
  }
}
