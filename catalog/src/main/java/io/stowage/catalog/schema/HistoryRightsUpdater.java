package io.stowage.catalog.schema;

import io.stowage.catalog.schema.PendingHistoryChanges.PendingDrop;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.schema.ObjectNames;
import java.util.Optional;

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
      revoked.grantees().stream()
          .flatMap(history().index()::droppedGrantedTo)
          .distinct()
          .toList()
          .forEach(table -> revokeOnDropped(table, revoked));
    }
  }

  /**
   * No statement can name a dropped table, so ALL TABLES must reach it, or UNDROP would undo that.
   */
  private void revokeOnDropped(long table, AccessCommand.Privileges revoked) {
    // Without IN SCHEMA, the statement takes effect at once, also within a transaction.
    boolean isPlain = revoked.tables().isEmpty();
    Optional<Long> transaction =
        editor.names().transaction().filter(_ -> !isPlain).map(own -> own.workspace().number);
    Optional<PendingDrop> own =
        transaction.flatMap(number -> history().pending().dropOf(number, table));
    DroppedTable before =
        own.map(PendingDrop::attributes).or(() -> history().index().dropped(table)).orElseThrow();
    DroppedTable after =
        before.without(
            grant ->
                revoked.grantees().contains(grant.grantee())
                    && revoked.kinds().contains(grant.privilege()));
    String schema =
        ObjectNames.schemaOf(history().index().newestKeptOf(table).orElseThrow().name());
    boolean isMeant =
        isPlain
            ? schema.equals(ObjectNames.PUBLIC_SCHEMA)
            : revoked.tables().contains(ObjectNames.ofSchema(schema));
    if (!isMeant || after.equals(before) || !mayRevokeOn(before)) {
      return;
    }
    if (transaction.isPresent()) {
      history().pending().noteRead(transaction.get(), table);
      history()
          .pending()
          .putDrop(
              transaction.get(), table, new PendingDrop(after, own.flatMap(PendingDrop::erased)));
    } else {
      history().pending().noteChanged(table);
      history().index().putDropped(table, after);
    }
  }

  private boolean mayRevokeOn(DroppedTable table) {
    return table.owner().equals(editor.user())
        || editor.names().objects().accessControl().isSuperuser(editor.user().name());
  }

  private TableHistory history() {
    return editor.names().objects().history();
  }
}
