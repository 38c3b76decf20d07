package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.TableElements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Works out the fields, the constraints and the layout of a table that is created empty. */
public record CreateTableBinder(StatementBinder binder, SqlStatement.CreateTable create) {
  public TableDefinition definition() {
    List<Field> own = create.fields();
    List<Field> fields = new ArrayList<>();
    List<TableConstraint> copied = new ArrayList<>();
    int taken = 0;
    for (TableElements.Like like : create.elements().likes()) {
      fields.addAll(own.subList(taken, like.position()));
      taken = like.position();
      Table model =
          binder
              .tables()
              .findView(like.table())
              .map(view -> TableDefinition.standIn(view.name(), view.fields(), List.of()))
              .orElseGet(() -> binder.tables().get(like.table()));
      int offset = fields.size();
      for (TableConstraint constraint : model.constraints()) {
        boolean isKey = constraint.kind().isKey();
        if (constraint.kind().isEnforced()
            && like.including().contains(isKey ? "indexes" : "constraints")) {
          copied.add(
              constraint
                  .renumbered(field -> offset + field)
                  .named(isKey ? "" : constraint.name())
                  .asInherited(false));
        }
      }
      for (Field field : model.fields()) {
        fields.add(
            like.including().contains("defaults")
                ? field
                : field.withRules(field.rules().withFallback(Value.NULL)));
      }
      Field.requireFewEnough(fields);
    }
    fields.addAll(own.subList(taken, own.size()));
    Field.requireFewEnough(fields);
    Set<String> names = new HashSet<>();
    for (Field field : fields) {
      if (!names.add(field.name())) {
        throw new StowageException(
            SqlState.DUPLICATE_COLUMN,
            "LIKE gives the table a second column \"%s\"".formatted(field.name()));
      }
    }
    return ColumnActionBinder.ofNewTable(
        binder,
        TableDefinition.standIn(create.table(), fields, List.of()),
        copied,
        create.elements().constraints());
  }

  /**
   * Without a partitioning clause, a table is laid out by its primary key or its first other one,
   * so that no write has to move the rows that are there.
   */
  public Layout layout(TableDefinition definition) {
    LayoutClauses written = create.layout();
    Optional<TableConstraint> key =
        definition.constraints().stream()
            .filter(TableConstraint::isPlainKey)
            // All NULLs would fall into one partition.
            .filter(
                each ->
                    each.fields().stream()
                        .anyMatch(field -> definition.fields().get(field).rules().required()))
            .min(Comparator.comparing(TableConstraint::kind));
    if (written.partitioning().isPresent() || key.isEmpty()) {
      return binder.layout(written, definition.fields());
    }
    String columns =
        key.get()
            .sql(
                String.join(", ", key.get().keys().stream().distinct().toList()),
                field -> SqlIdentifiers.quote(definition.fields().get(field).name()));
    LayoutClauses byKey =
        LayoutClauses.parse("PARTITIONED BY HASH (%s) SORTED BY (%s)".formatted(columns, columns));
    return binder.layout(
        new LayoutClauses(
            byKey.partitioning(),
            written.subpartitionedBy(),
            written.sortedBy().isEmpty() ? byKey.sortedBy() : written.sortedBy()),
        definition.fields());
  }
}
