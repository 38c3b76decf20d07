package io.stowage.catalog.access;

import java.util.Optional;

/**
 * The owner of a table. A table without such a record belongs to the admin.
 *
 * @param claimed whether an ordinary user chose its name, and no superuser has confirmed its owner
 *     since. See {@link NameClaims#claimantAgainst}.
 * @param boundsKnownTo if its range bounds were taken from other tables, the user who could read
 *     those. They are keys of rows that a GRANT on this table does not cover.
 */
public record TableOwnership(
    String table, String owner, boolean claimed, Optional<String> boundsKnownTo) {}
