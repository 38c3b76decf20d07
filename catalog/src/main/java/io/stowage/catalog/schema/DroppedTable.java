package io.stowage.catalog.schema;

import io.stowage.catalog.access.TableGrant;
import io.stowage.model.access.UserIdentity;
import java.util.List;

/**
 * What UNDROP gives back to a table, beside its last version.
 *
 * @param grantees as they were then, since a later user of the same name gets nothing
 */
record DroppedTable(
    UserIdentity owner,
    boolean claimed,
    List<TableGrant> grants,
    List<UserIdentity> grantees,
    ObjectDefinition definition) {}
