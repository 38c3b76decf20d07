package io.stowage.catalog.reply;

import io.stowage.model.access.UserIdentity;

/** A table that holds the rows of a materialized view. It is refreshed as its owner. */
public record MaterializedTable(String name, UserIdentity owner, boolean populated) {}
