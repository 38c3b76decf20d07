package io.stowage.catalog.schema;

import io.stowage.catalog.schema.PendingHistoryChanges.PendingDrop;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import java.util.Optional;
import java.util.stream.Stream;

/** Carries a change of owners or grants, which has just been made, over to the history. */
public record HistoryRightsUpdater(NamespaceEditor editor) {
  /** Takes the command with its names, and not with their keys. */
  public void apply(AccessCommand command) {
    if (!history().followsOwners()) {
      return;
    }
    if (command instanceof AccessCommand.SetOwner change) {
      history().beforeChange(editor.names().keyOf(change.table()));
    } else if (command instanceof AccessCommand.RevokePrivileges(AccessCommand.Privileges revoked)
        && revoked.tables().stream().allMatch(ObjectNames::isSchema)) {
      Stream.concat(
              revoked.grantees().stream().flatMap(history().index()::droppedGrantedTo),
              editor.names().transaction().stream().flatMap(this::droppedBy))
          .distinct()
          .filter(table -> isInSchemasOf(revoked, table) || wasInSchemasOf(revoked, table))
          .toList()
          .forEach(table -> revokeOnDropped(table, revoked));
    }
  }

  /**
   * No statement can name a dropped table, so ALL TABLES must reach it, or UNDROP would undo that.
   */
  private void revokeOnDropped(long table, AccessCommand.Privileges revoked) {
    Optional<Long> transaction = editor.names().transaction().map(own -> own.workspace().number);
    PendingHistoryChanges pending = history().pending();
    // Without IN SCHEMA, the statement takes effect at once, also within a transaction.
    if (revoked.tables().isEmpty() || transaction.isEmpty()) {
      Optional<DroppedTable> after =
          history().index().dropped(table).flatMap(before -> without(revoked, before));
      if (after.isPresent()) {
        transaction.ifPresentOrElse(
            own -> pending.noteChangedBy(own, table), () -> pending.noteChanged(table));
        history().index().putDropped(table, after.get());
      }
    }
    transaction.ifPresent(own -> revokeAtCommit(own, table, revoked));
  }

  private void revokeAtCommit(long transaction, long table, AccessCommand.Privileges revoked) {
    PendingHistoryChanges pending = history().pending();
    Optional<DroppedTable> after =
        without(revoked, history().attributesAtCommit(transaction, table));
    if (after.isPresent()) {
      if (history().index().dropped(table).isPresent()) {
        pending.noteRead(transaction, table);
      }
      var erased = pending.dropOf(transaction, table).flatMap(PendingDrop::erased);
      pending.putDrop(transaction, table, new PendingDrop(after.get(), erased));
    }
  }

  /** Empty if the statement takes nothing from this table. */
  private Optional<DroppedTable> without(AccessCommand.Privileges revoked, DroppedTable before) {
    return Optional.of(
            before.without(
                grant ->
                    revoked.grantees().contains(grant.grantee())
                        && revoked.kinds().contains(grant.privilege())))
        .filter(after -> !after.equals(before) && mayRevokeOn(before));
  }

  private Stream<Long> droppedBy(CatalogTransaction own) {
    return Stream.concat(
        own.droppedTables(), history().pending().dropsOf(own.workspace().number).keySet().stream());
  }

  /** Its schema may have been renamed since. */
  private boolean wasInSchemasOf(AccessCommand.Privileges revoked, long table) {
    long transaction = editor.names().transaction().map(own -> own.workspace().number).orElse(0L);
    long schema = history().attributesAtCommit(transaction, table).schema();
    return schema != ObjectIds.NONE
        && revoked.tables().stream().anyMatch(name -> editor.names().idOf(name) == schema);
  }

  /** By the name under which UNDROP finds it. */
  private boolean isInSchemasOf(AccessCommand.Privileges revoked, long table) {
    return history()
        .index()
        .newestFirst(table)
        .limit(1)
        .map(last -> ObjectNames.schemaOf(last.name()))
        .anyMatch(
            schema ->
                revoked.tables().isEmpty()
                    ? schema.equals(ObjectNames.PUBLIC_SCHEMA)
                    : revoked.tables().contains(ObjectNames.ofSchema(schema)));
  }

  private boolean mayRevokeOn(DroppedTable table) {
    return editor.names().objects().accessControl().actsFor(editor.user(), table.owner());
  }

  private TableHistory history() {
    return editor.names().objects().history();
  }
}
