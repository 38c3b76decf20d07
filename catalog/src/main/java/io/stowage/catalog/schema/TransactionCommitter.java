package io.stowage.catalog.schema;

import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Publishes all that a session's transaction has written, or nothing. */
public record TransactionCommitter(Namespace names) {
  /** The files that only the transaction has, all of which must be safe before it is published. */
  public Stream<DataFile> writtenFiles() {
    return names.transaction().stream().flatMap(CatalogTransaction::writtenFiles);
  }

  /** Whether there is nothing to commit, because the workspace has been closed. */
  public boolean isLost() {
    return names.transaction().isEmpty();
  }

  /** Ends the transaction, whatever has become of its COMMIT. */
  public void close() {
    names.closeTransaction();
  }

  void commit(NamespaceEditor editor) {
    CatalogTransaction transaction = names.transaction().orElseThrow(CatalogTransaction::lost);
    // A COMMIT with a key outlives its session, and so that session's temporary tables.
    List<String> changed =
        transaction.names().stream()
            .filter(name -> !ObjectNames.isTemporary(name) || names.hasTemporaryWorkspace())
            .toList();
    for (String name : changed) {
      Optional<StowageException> conflict =
          transaction
              .conflictOver(name)
              .or(() -> brokenDependency(name, editor).map(CatalogTransaction::conflict));
      if (conflict.isPresent()) {
        throw conflict.get();
      }
    }
    transaction.publish(changed);
  }

  /**
   * Others may have dropped what a new object needs, or created something that needs a dropped
   * object. Neither changed an object that the transaction has a copy of.
   */
  private Optional<String> brokenDependency(String name, NamespaceEditor editor) {
    if (names.kindOf(name).isEmpty()) {
      return editor.dependentsOf(name).stream()
          .findFirst()
          .map(added -> "another session made \"%s\" depend on \"%s\"".formatted(added, name));
    }
    Stream<String> inputs =
        names.view(name).stream()
            .flatMap(view -> view.inputs().stream())
            .map(View.Input::relation)
            .filter(input -> !ObjectNames.isProvidedBySystem(input));
    return Stream.concat(ObjectNames.requiredSchema(name).stream(), inputs)
        .filter(needed -> names.kindOf(needed).isEmpty())
        .findFirst()
        .map(gone -> "\"%s\" needs \"%s\", which another session dropped".formatted(name, gone));
  }
}
