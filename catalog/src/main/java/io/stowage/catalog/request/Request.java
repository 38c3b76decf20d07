package io.stowage.catalog.request;

/**
 * Something asked of the catalog, whose answer is an {@code R}. Any request may be sent again, or
 * arrive late, without harm.
 */
public sealed interface Request<R> permits Command, Query {}
