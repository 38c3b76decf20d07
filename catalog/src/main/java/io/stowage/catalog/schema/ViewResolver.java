package io.stowage.catalog.schema;

import com.google.common.collect.Streams;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.View;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Translates between a view as the planner reads it, which has names, and as it is stored, which
 * has ids. One stored view may have other names for a transaction than for everybody else.
 */
record ViewResolver(Namespace names) {

  /** The ids of what a view's inputs mean now. */
  List<ObjectDefinition.InputIds> idsOf(View view) {
    boolean knowsColumns = view.inputs().stream().anyMatch(input -> !input.columns().isEmpty());
    return names.objects().hasIds() && (!view.isFunction() || knowsColumns)
        ? view.inputs().stream().map(this::idsOf).toList()
        : List.of();
  }

  private ObjectDefinition.InputIds idsOf(View.Input input) {
    Function<String, ColumnIds.ColumnId> idOf = columnIdsOf(input.relation()).ids();
    return new ObjectDefinition.InputIds(
        names.idForViews(input.relation()),
        input.columns().stream()
            .map(column -> idOf.apply(column.presentName().orElse("")))
            .toList());
  }

  /** The view of a definition, with the names that its inputs and their columns have now. */
  Optional<View> resolve(ObjectDefinition definition) {
    return definition.inputIds().isEmpty()
        ? definition.view()
        : definition
            .view()
            .map(
                view ->
                    view.withInputs(
                        Streams.zip(
                                view.inputs().stream(),
                                definition.inputIds().stream(),
                                view.isFunction() ? this::resolveInFunction : this::resolve)
                            .toList()));
  }

  /**
   * A function follows the functions that it calls, and the tables whose columns its body is bound
   * to. Otherwise, and once such a table is dropped, it reads whichever has the name.
   */
  private View.Input resolveInFunction(View.Input bound, ObjectDefinition.InputIds ids) {
    boolean followsTable =
        !bound.columns().isEmpty()
            && names.objects().clusterVersion().getAsInt()
                >= SoftwareRelease.BOUND_FUNCTIONS_VERSION;
    return names
            .nameOfId(ids.object())
            .filter(
                name ->
                    followsTable
                        || name.equals(bound.relation())
                        || name.endsWith(ObjectNames.FUNCTION_MARK))
            .isPresent()
        ? resolve(bound, ids)
        : bound;
  }

  private View.Input resolve(View.Input bound, ObjectDefinition.InputIds ids) {
    if (ids.object() == ObjectIds.NONE) {
      return bound;
    }
    Optional<String> name = names.nameOfId(ids.object());
    if (name.isEmpty()) {
      return bound.dropped();
    }
    ColumnIds columnIds = columnIdsOf(name.get());
    if (columnIds.changes() == 0) {
      return new View.Input(bound.written(), name.get(), bound.columns());
    }
    Function<ColumnIds.ColumnId, Optional<String>> presentName = columnIds.presentNames();
    return new View.Input(
        bound.written(),
        name.get(),
        Streams.zip(
                bound.columns().stream(),
                ids.columns().stream(),
                (column, id) ->
                    new View.InputColumn(
                        column.field(),
                        column.presentName().flatMap(_ -> presentName.apply(id)),
                        column.used()))
            .toList());
  }

  private ColumnIds columnIdsOf(String table) {
    return names.objects().definitions().of(names.keyOf(table)).columnIds();
  }
}
