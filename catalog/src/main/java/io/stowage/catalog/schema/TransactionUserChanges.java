package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.UserCompanions;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a user's schema, and the session's transaction, consistent with a CREATE or DROP USER.
 *
 * <p>Owners and grants go by name. In {@code DROP USER eve; CREATE USER eve; GRANT SELECT ON t TO
 * eve} the name means the new user on the transaction's copies, and the old one everywhere else,
 * until COMMIT replaces the user and publishes the copies in one step.
 */
public record TransactionUserChanges(Namespace names) implements UserCompanions {
  @Override
  public void noteCreated(String user) {
    new UserSchemas(names).createFor(user);
  }

  @Override
  public void dropWith(String user) {
    Optional<String> schema = new UserSchemas(names.published()).droppedWith(user);
    names
        .objects()
        .accessControl()
        .editor()
        .requireOwnsNothing(user, key -> !schema.equals(Optional.of(key)));
    schema.ifPresent(names.objects()::remove);
  }

  @Override
  public long idOfSchema(String schema) {
    if (!schema.equals(Privilege.PUBLIC_SCHEMA) && !names.has(schema)) {
      throw ObjectKind.SCHEMA.missing(schema);
    }
    return names.idOf(schema);
  }

  @Override
  public void replaceAtCommit(CatalogUser successor) {
    CatalogTransaction transaction = names.transaction().orElseThrow(CatalogTransaction::lost);
    names
        .objects()
        .accessControl()
        .editor()
        .requireOwnsNothing(successor.name(), transaction::isOwnKey);
    transaction.workspace().successors.put(successor.name(), successor);
    transaction.names().forEach(transaction::revokeFromReplacedUsers);
  }

  /**
   * Runs a command. A DROP USER, or a REVOKE on all tables of public, takes grants from the
   * published objects and from their copies alike. Its own transaction must not take that for the
   * work of another session.
   */
  public void withoutOwnConflict(AccessCommand command, Runnable execute) {
    boolean revokesEverywhere =
        command instanceof AccessCommand.RevokePrivileges(AccessCommand.Privileges revoked)
            ? revoked.tables().isEmpty() && names.objects().history().followsOwners()
            : command instanceof AccessCommand.DropUser && names.objects().findsAllConflicts();
    List<String> unchanged =
        revokesEverywhere
            ? names.transaction().map(CatalogTransaction::namesWithSameAttributes).orElse(List.of())
            : List.of();
    execute.run();
    unchanged.forEach(name -> names.transaction().orElseThrow().acceptAttributes(name));
  }

  /** Either throws or replaces all the users. The copies must be published right after. */
  void commit(UserIdentity actor) {
    CatalogTransaction transaction = names.transaction().orElseThrow();
    AccessControl accessControl = names.objects().accessControl();
    List<CatalogUser> successors = List.copyOf(transaction.workspace().successors.values());
    var schemas = new UserSchemas(names);
    for (CatalogUser successor : successors) {
      if (!accessControl.requireUser(actor).superuser()) {
        throw new StowageException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only superusers may drop a user");
      }
      // A user's number is that of the job which created it.
      if (accessControl
          .find(successor.name())
          .filter(old -> old.since() < successor.since())
          .isEmpty()) {
        throw CatalogTransaction.conflict(
            "user \"%s\" was dropped by another session".formatted(successor.name()));
      }
      accessControl
          .editor()
          .requireOwnsNothing(
              successor.name(),
              key ->
                  !transaction.isOwnKey(key)
                      && !transaction
                          .names()
                          .contains(names.objects().directory().scopedNameOf(key))
                      && !schemas.droppedWith(successor.name()).equals(Optional.of(key)));
    }
    for (CatalogUser successor : successors) {
      schemas
          .droppedWith(successor.name())
          .filter(key -> !transaction.isOwnKey(key))
          .ifPresent(names.objects()::remove);
      accessControl.editor().replaceUser(successor, transaction::isOwnKey);
      schemas.createFor(successor.name());
    }
  }
}
