package io.stowage.catalog.request;

/**
 * A request to the catalog, whose reply is an {@code R}. Every request is idempotent: it may be
 * sent again, or arrive late, without harm.
 */
public sealed interface CatalogRequest<R> permits CatalogCommand, CatalogRead {}
