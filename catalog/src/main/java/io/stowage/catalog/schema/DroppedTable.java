package io.stowage.catalog.schema;

import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.access.UserIdentity;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What UNDROP gives back to a table, beside its last version.
 *
 * @param grantees as they were then, since a later user of the same name gets nothing
 * @param schema the id of its schema, which may be renamed afterwards, or none for public
 * @param unpublishedName its last name, if the transaction that dropped it had renamed it
 */
record DroppedTable(
    UserIdentity owner,
    boolean claimed,
    List<TableGrant> grants,
    List<UserIdentity> grantees,
    ObjectDefinition definition,
    long schema,
    Optional<String> unpublishedName) {
  long recordBytes() {
    return definition.heapBytes() + (long) MetadataSize.ENTRY * grants.size();
  }

  DroppedTable without(Predicate<TableGrant> revoked) {
    return new DroppedTable(
        owner,
        claimed,
        grants.stream().filter(revoked.negate()).toList(),
        grantees,
        definition,
        schema,
        unpublishedName);
  }

  /** The same rights and retention, with all else of another definition. */
  DroppedTable definedAs(ObjectDefinition other) {
    var settings =
        new HistorySettings(definition.history().retentionMillis(), other.history().origins());
    return new DroppedTable(
        owner, claimed, grants, grantees, other.withHistory(settings), schema, unpublishedName);
  }

  DroppedTable inSchema(long other) {
    return new DroppedTable(owner, claimed, grants, grantees, definition, other, unpublishedName);
  }

  DroppedTable renamedTo(Optional<String> name) {
    return new DroppedTable(owner, claimed, grants, grantees, definition, schema, name);
  }
}
