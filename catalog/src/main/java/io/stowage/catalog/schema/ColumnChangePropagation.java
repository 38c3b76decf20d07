package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.schema.ColumnIds.NamedId;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Carries the renaming and dropping of a table's columns over to its views and its comments. */
final class ColumnChangePropagation {
  private final NamespaceEditor editor;
  private final Namespace names;
  private final String table;

  /** For each old column, its name from now on, or empty if it is dropped. */
  private final Map<String, Optional<String>> newNames = new HashMap<>();

  private final List<String> brokenViews = new ArrayList<>();

  /** Looks at the table before the change, and throws if a view is in the way. */
  ColumnChangePropagation(NamespaceEditor editor, String table, TableChange.AlterFields change) {
    this.editor = editor;
    this.names = editor.names();
    this.table = table;
    List<Field> old = names.objects().tables().table(names.keyOf(table)).orElseThrow().fields();
    List<Long> ids = Field.idsOf(change.fields());
    for (int i = 0; i < old.size(); i++) {
      int position = ids.indexOf(old.get(i).identityAt(i).id());
      newNames.put(
          old.get(i).name(),
          position < 0 ? Optional.empty() : Optional.of(change.fields().get(position).name()));
      if (position >= 0 && !change.fields().get(position).type().equals(old.get(i).type())) {
        requireUnused(old.get(i).name());
      }
    }
    for (View view : names.viewsReading(table)) {
      Optional<String> lost =
          view.usedColumnsOf(table).filter(column -> newName(column).isEmpty()).findFirst();
      if (lost.isPresent() && !change.cascade()) {
        throw new StowageException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column \"%s\" of table \"%s\", because view \"%s\" depends on it; add CASCADE to drop that too"
                .formatted(lost.get(), table, view.name()));
      }
      lost.ifPresent(_ -> brokenViews.add(view.name()));
    }
    Optional<String> needed =
        usedByOtherSessions()
            .filter(column -> newName(column).isEmpty())
            .min(Comparator.naturalOrder());
    if (needed.isPresent() && !change.cascade()) {
      throw NamespaceEditor.usedByAnotherSession(
          "column \"%s\" of table \"%s\"".formatted(needed.get(), table));
    }
  }

  void apply() {
    editor.withDependents(brokenViews, true).forEach(editor::drop);
    rename(
        names,
        table,
        Map.copyOf(
            Maps.filterEntries(
                newNames, each -> !each.getValue().equals(Optional.of(each.getKey())))));
  }

  /**
   * For a table that has just got these earlier columns back. Each takes its former name, and a
   * column that had taken that name meanwhile ends. So does any other of those that it has just
   * had.
   */
  static void restore(Namespace names, String table, List<NamedId> columns, List<Field> replaced) {
    if (columns.isEmpty()) {
      return;
    }
    ObjectDefinitionStore definitions = names.objects().definitions();
    var nameNow = definitions.of(names.keyOf(table)).columnIds().presentNames();
    Map<String, Optional<String>> changes = new TreeMap<>();
    List<NamedId> revived = new ArrayList<>();
    for (NamedId then : columns) {
      Optional<String> now = nameNow.apply(then.id());
      if (!now.equals(Optional.of(then.name()))) {
        now.ifPresentOrElse(
            other -> changes.put(other, Optional.of(then.name())), () -> revived.add(then));
        changes.putIfAbsent(then.name(), Optional.empty());
      }
    }
    Set<String> restored = columns.stream().map(NamedId::name).collect(Collectors.toSet());
    replaced.stream()
        .map(Field::name)
        .filter(column -> !restored.contains(column))
        .forEach(column -> changes.putIfAbsent(column, Optional.empty()));
    rename(names, table, changes);
    if (!revived.isEmpty()) {
      ObjectDefinition renamed = definitions.of(names.keyOf(table));
      definitions.put(renamed.withColumnIds(renamed.columnIds().with(revived)));
    }
  }

  /** {@code changes} has the new name of each column that has just got one, or has been dropped. */
  static void rename(Namespace names, String table, Map<String, Optional<String>> changes) {
    CatalogObjects objects = names.objects();
    if (!changes.isEmpty()) {
      objects.tracking().renameColumns(names, table, changes);
    }
    String key = names.keyOf(table);
    if (objects.definitions().has(key)) {
      objects
          .definitions()
          .put(
              objects
                  .definitions()
                  .of(key)
                  .withColumnsRenamed(column -> changes.getOrDefault(column, Optional.of(column))));
    }
  }

  /** As in PostgreSQL, since the view's query might mean something else with another type. */
  private void requireUnused(String column) {
    for (View view : names.viewsReading(table)) {
      if (view.usedColumnsOf(table).anyMatch(column::equals)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot change the type of column \"%s\" of table \"%s\", because view \"%s\" uses it; drop the view, and create it again afterwards"
                .formatted(column, table, view.name()));
      }
    }
    if (usedByOtherSessions().anyMatch(column::equals)) {
      throw NamespaceEditor.usedByAnotherSession(
          "column \"%s\" of table \"%s\"".formatted(column, table));
    }
  }

  private Stream<String> usedByOtherSessions() {
    return names
        .usesByOthersTemporaryViews(table)
        .flatMap(input -> input.columns().stream())
        .filter(View.InputColumn::used)
        .flatMap(column -> column.presentName().stream());
  }

  private Optional<String> newName(String column) {
    return newNames.getOrDefault(column, Optional.of(column));
  }
}
