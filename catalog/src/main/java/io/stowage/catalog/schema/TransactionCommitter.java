package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.View;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Publishes all that a session's transaction has written, or nothing. */
public record TransactionCommitter(Namespace names) {
  /** The error of a COMMIT that may succeed once repair has copied the transaction's files. */
  public static StowageException tooFewReplicas() {
    return new StowageException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the transaction's rows are no longer on two live machines; send it again when more workers are up");
  }

  /** The error of a COMMIT that is to be sent again until an older job has ended. */
  public static StowageException deferredTo(long job) {
    return new StowageException(
        SqlState.OBJECT_IN_USE,
        "job %d is still changing a table of this transaction; send it again when that has ended"
            .formatted(job));
  }

  /** Whether the transaction has its own copy of the published object with this name. */
  public boolean replaces(String name) {
    return names.transaction().filter(open -> open.names().contains(name)).isPresent();
  }

  /**
   * The different holders of the files that the transaction has written, all of which must be safe
   * before it is published.
   */
  public List<List<WorkerId>> writtenHolders() {
    return names.transaction().stream()
        .flatMap(CatalogTransaction::writtenFiles)
        .map(DataFile::holders)
        .distinct()
        .toList();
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
              .or(
                  () ->
                      brokenDependency(name, editor)
                          .or(() -> brokenView(name))
                          .map(CatalogTransaction::conflict));
      if (conflict.isPresent()) {
        throw conflict.get();
      }
    }
    Runnable publish = names.objects().tracking().prepareToPublish(names, changed);
    new TransactionUserChanges(names).commit(editor.user());
    Map<String, List<SecondLayout>> layouts = Maps.toMap(changed, names::publishedLayoutsOf);
    changed.forEach(transaction::catchUp);
    changed.forEach(transaction::takeOverPlainIndexes);
    publish.run();
    names.objects().history().noteCommitted(transaction.workspace().number);
    layouts.forEach(names::noteLayoutsLostSince);
  }

  /** Others may have dropped a column that a view uses, or made one of its inputs read it. */
  private Optional<String> brokenView(String name) {
    Optional<View> view =
        names
            .storedQuery(name)
            .filter(_ -> names.objects().findsAllConflicts() && !ObjectNames.isTemporary(name));
    if (view.isEmpty()) {
      return Optional.empty();
    }
    if (view.get().lacksUsedColumn() && !needsNoInputs(name)) {
      return Optional.of("\"%s\" needs a column that another session dropped".formatted(name));
    }
    CatalogTransaction transaction = names.transaction().orElseThrow();
    // A REFRESH gives a view a new version without binding it anew.
    boolean isNew =
        view.get().version() > transaction.workspace().number()
            && (view.get().materialization().isEmpty()
                || !names.objects().directory().hasKey(StorageKeys.of(0, names.idOf(name))));
    if (isNew
        && !needsNoInputs(name)
        && new NamespaceReader(names)
            .usesRetypedColumn(view.get(), table -> !transaction.names().contains(table))) {
      return Optional.of(
          "\"%s\" needs a column whose type another session changed".formatted(name));
    }
    return readsItself(view.get())
        ? Optional.of("another session made \"%s\" read itself".formatted(name))
        : Optional.empty();
  }

  /** A function keeps nothing that its body names from being dropped or changed. */
  private boolean needsNoInputs(String name) {
    return names.objects().clusterVersion().getAsInt() >= SoftwareRelease.LOOSE_FUNCTIONS_VERSION
        && names.storedQuery(name).filter(View::isFunction).isPresent();
  }

  private boolean readsItself(View view) {
    Set<String> read = new HashSet<>();
    Deque<View> unvisited = new ArrayDeque<>(List.of(view));
    while (!unvisited.isEmpty()) {
      for (View.Input input : unvisited.remove().inputs()) {
        if (read.add(input.relation())) {
          names.storedQuery(input.relation()).ifPresent(unvisited::add);
        }
      }
    }
    return read.contains(view.name());
  }

  /**
   * Others may have dropped what a new object needs, or created something that needs a dropped
   * object. Neither changed an object that the transaction has a copy of.
   */
  private Optional<String> brokenDependency(String name, NamespaceEditor editor) {
    if (names.kindOf(name).isEmpty()) {
      return editor.dependentsOf(name).stream()
          .filter(dependent -> ObjectNames.isSchema(name) || !needsNoInputs(dependent))
          .findFirst()
          .map(added -> CatalogTransaction.newDependency(added, name));
    }
    Stream<String> inputs =
        names.storedQuery(name).stream()
            .filter(_ -> !needsNoInputs(name))
            .flatMap(view -> view.inputs().stream())
            .map(View.Input::relation)
            .filter(input -> !ObjectNames.isProvidedBySystem(input));
    return Stream.concat(ObjectNames.requiredSchema(name).stream(), inputs)
        .filter(needed -> names.kindOf(needed).isEmpty())
        .findFirst()
        .map(gone -> "\"%s\" needs \"%s\", which another session dropped".formatted(name, gone));
  }
}
