package io.stowage.catalog.request;

/** A request that changes nothing. */
public sealed interface CatalogRead<R> extends CatalogRequest<R>
    permits CatalogQuery, SessionQuery, SnapshotQuery {}
