package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A materialized view is a table that has a view's definition under the same key. This keeps the
 * two together, and lets nothing but a REFRESH change the rows.
 */
record MaterializedViewEditor(NamespaceEditor editor, String name) {
  /** As {@link NamespaceEditor#prepareFor}. */
  Runnable prepareFor(TableChange change) {
    Namespace names = editor.names();
    Optional<View> old = names.storedQuery(name).filter(view -> view.materialization().isPresent());
    if (change.definition().isEmpty()) {
      if (old.isPresent() && !keepsRowsOfQuery(change)) {
        throw ObjectKind.MATERIALIZED_VIEW.isNot(ObjectKind.TABLE, name);
      }
      return () -> {};
    }
    View view = change.definition().get();
    if (names.has(name) && change instanceof TableChange.Replace) {
      editor.requireKind(name, ObjectKind.MATERIALIZED_VIEW);
    }
    ObjectDefinitionStore definitions = names.objects().definitions();
    if (!change.isRefresh()) {
      requireInputs(view);
      var inputIds = new ViewResolver(names).idsOf(view);
      names
          .memory()
          .requireRoomFor(
              editor.user().currentName(),
              definitions.of(names.keyOf(name)).withView(view, inputIds));
      return () -> names.objects().putView(names.keyOf(name), view, inputIds);
    }
    if (old.filter(stored -> stored.version() == view.version()).isEmpty()
        || !((TableChange.Replace) change).contents().constraints().equals(table().constraints())) {
      throw changedMeanwhile("materialized view");
    }
    ObjectDefinition stored = definitions.of(names.keyOf(name));
    return () ->
        definitions.put(
            stored.withView(
                stored.view().orElseThrow().materialized(view.materialization().orElseThrow()),
                stored.inputIds()));
  }

  private void requireInputs(View view) {
    Namespace names = editor.names();
    if (new NamespaceReader(names).isStale(view)
        || !view.inputs().stream()
            .map(View.Input::relation)
            .allMatch(input -> names.has(input) || ObjectNames.isProvidedBySystem(input))) {
      throw changedMeanwhile("an input of materialized view");
    }
    if (names.has(name)) {
      editor.requireNoCycle(view);
    }
  }

  private boolean keepsRowsOfQuery(TableChange change) {
    return switch (change) {
      case TableChange.ChangeRows _ -> change.isPatch();
      case TableChange.AlterFields alter -> plain(alter.fields()).equals(plain(table().fields()));
      case TableChange.Rewrite _,
          TableChange.Compact _,
          TableChange.BuildLayout _,
          TableChange.ExtendLayout _,
          TableChange.DropLayout _ ->
          true;
      case TableChange.Create _,
          TableChange.Replace _,
          TableChange.Append _,
          TableChange.Truncate _,
          TableChange.ConvertFields _,
          TableChange.Drop _ ->
          false;
    };
  }

  private static List<Field> plain(List<Field> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> fields.get(i).withIdentity(Optional.of(fields.get(i).identityAt(i))))
        .toList();
  }

  private Table table() {
    return editor.names().objects().tables().table(editor.names().keyOf(name)).orElseThrow();
  }

  private StowageException changedMeanwhile(String subject) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "%s \"%s\" was changed while its rows were computed; send the statement again"
            .formatted(subject, name));
  }
}
