package io.stowage.catalog.request;

import io.stowage.model.schema.SessionScope;

/** A query that also sees one session's temporary tables, and what its transaction has written. */
public record SessionQuery<R>(SessionScope scope, CatalogQuery<R> query)
    implements CatalogRead<R> {}
