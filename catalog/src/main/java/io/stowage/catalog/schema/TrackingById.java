package io.stowage.catalog.schema;

import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Views and copies hold the ids of objects and of columns, so nothing has to follow a name. */
final class TrackingById implements ObjectTracking {
  static final ObjectTracking INSTANCE = new TrackingById();

  private TrackingById() {}

  @Override
  public void rename(Namespace names, String from, String to) {
    names.objects().rename(names.scopedNameForChange(from), names.scopedNameForChange(to));
  }

  @Override
  public void renameColumns(Namespace names, String table, Map<String, Optional<String>> changes) {
    ObjectDefinitionStore definitions = names.objects().definitions();
    String key = names.keyOf(table);
    ObjectDefinition old = definitions.of(key);
    long id = names.idOf(table);
    Stream<String> columns =
        Stream.concat(
            changes.keySet().stream().sorted(),
            names.objects().tables().table(key).orElseThrow().fields().stream().map(Field::name));
    // A view may know a column that a CREATE OR REPLACE has left out, and the next will bring back.
    Stream<ColumnIds.ColumnId> ofViews =
        definitions
            .readersOf(names.referenceTo(table))
            .sorted()
            .flatMap(view -> definitions.of(view).inputIds().stream())
            .filter(input -> input.object() == id)
            .flatMap(input -> input.columns().stream());
    Stream<ColumnIds.ColumnId> inUse = Stream.concat(columns.map(old.columnIds().ids()), ofViews);
    definitions.put(old.withColumnIds(old.columnIds().after(changes, inUse)));
  }

  @Override
  public Stream<View.Input> usesBy(Namespace names, String name, Predicate<String> viewKeys) {
    ObjectDefinitionStore definitions = names.objects().definitions();
    return definitions
        .readersOf(names.referenceTo(name))
        .filter(viewKeys)
        .flatMap(key -> new ViewResolver(names).resolve(definitions.of(key)).stream())
        .flatMap(view -> view.inputs().stream())
        .filter(input -> input.relation().equals(name) && !input.equals(input.dropped()));
  }

  @Override
  public Runnable prepareToPublish(Namespace names, List<String> changed) {
    CatalogTransaction transaction = names.transaction().orElseThrow();
    CatalogObjects objects = names.objects();
    ObjectDirectory directory = objects.directory();
    List<String> replaced =
        changed.stream().map(transaction.committedNameOf()).filter(directory::has).toList();
    replaced.forEach(old -> requireNoNewDependent(names, old));
    for (String name : changed) {
      String published = StorageKeys.of(0, names.idOf(name));
      if (directory.hasKey(published)
          && !transaction.names().contains(directory.nameOf(published))) {
        throw CatalogTransaction.conflict(
            "\"%s\" was undropped by another session".formatted(name));
      }
    }
    return () -> {
      // All names are freed first, since two objects may have swapped theirs.
      for (String old : replaced) {
        if (transaction.hasCopyOf(directory.idOf(old))) {
          directory.remove(old);
        } else {
          objects.remove(directory.keyOf(old));
        }
      }
      changed.forEach(
          name ->
              objects.copy(
                  transaction.privateNameOf(name), transaction.committedNameOf().apply(name)));
    };
  }

  /** Another session may have made a view of what the transaction drops: an object, or a column. */
  private static void requireNoNewDependent(Namespace names, String scopedName) {
    CatalogTransaction transaction = names.transaction().orElseThrow();
    long id = names.objects().directory().idOf(scopedName);
    for (View view : names.viewsReferringTo(StorageKeys.of(0, id))) {
      boolean isNew =
          view.version() > transaction.workspace().number()
              && !transaction.names().contains(view.name());
      if (!ObjectNames.isTemporary(view.name())
          && (!transaction.hasCopyOf(id)
              || (isNew
                  && (view.lacksUsedColumn()
                      || new NamespaceReader(names)
                          .usesRetypedColumn(view, transaction.names()::contains))))) {
        throw CatalogTransaction.conflict(
            CatalogTransaction.newDependency(view.name(), StorageKeys.nameOf(scopedName)));
      }
    }
  }
}
