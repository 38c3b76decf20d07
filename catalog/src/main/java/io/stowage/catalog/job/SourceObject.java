package io.stowage.catalog.job;

import io.stowage.model.access.UserIdentity;

/**
 * A table, view or function that a statement has read, as it was then.
 *
 * @param version of its rows or its definition
 * @param reader whose right it took: the statement's user, or the owner of a view that reads it
 * @param wasOwn whether the reader had an owner's rights, and so may know of it after it is dropped
 */
public record SourceObject(
    long id,
    long version,
    long erasedThrough,
    UserIdentity reader,
    boolean wasOwn,
    boolean isTemporary) {}
