package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans DROP INDEX and ALTER INDEX as changes to the table that has the index. A name that is not
 * found is no error, since it may be that of an index from before cluster version 7, when only
 * unique ones were recorded.
 */
record ChangeIndexPlanner(
    Catalog catalog, PlanningSnapshot snapshot, SqlStatement.ChangeIndex statement) {
  PlannedStatement plan(NameResolution resolution, OptimizerSettings settings) {
    ColumnAction action =
        new ColumnAction.ChangeIndex(statement.written().getLast(), statement.newName());
    return findTable(resolution)
        .map(
            table ->
                new AlterColumnsPlanner(
                        catalog,
                        snapshot.with(table),
                        settings,
                        new SqlStatement.AlterColumns(
                            statement.text(), table.name(), false, List.of(action)))
                    .planStatement())
        .orElseGet(() -> PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING));
  }

  /** Throws if the user may not change the index in this way. */
  Optional<Table> findTable(NameResolution resolution) {
    SqlToken name = statement.written().getLast();
    Map<String, List<Table>> bySchema =
        catalog
            .allTables()
            .map(TableSummary::table)
            .filter(table -> indexOf(table).isPresent())
            .collect(Collectors.groupingBy(table -> ObjectNames.schemaOf(table.name())));
    List<Table> found =
        schemas(resolution)
            .map(bySchema::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(List.of());
    if (found.isEmpty()) {
      return Optional.empty();
    }
    var _ =
        catalog.call(
            new CatalogQuery.ReadTables(
                snapshot.user(),
                found.stream()
                    .map(
                        table ->
                            new RequiredPrivilege(table.name(), RequiredPrivilege.Right.OWNERSHIP))
                    .toList()));
    // Among indexes that are not unique, no choice changes what a table accepts.
    if (found.size() > 1
        && found.stream().anyMatch(table -> indexOf(table).orElseThrow().kind().isKey())) {
      throw name.error(
          SqlState.DUPLICATE_OBJECT,
          "several tables have an index \"%s\"; use ALTER TABLE, which takes it for a constraint"
              .formatted(name.value()));
    }
    Table table = found.getFirst();
    if (statement.newName().isEmpty()
        && !Set.of(TableConstraint.Kind.UNIQUE_INDEX, TableConstraint.Kind.INDEX)
            .contains(indexOf(table).orElseThrow().kind())) {
      throw name.error(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "\"%s\" is a constraint of table \"%s\"; use ALTER TABLE ... DROP CONSTRAINT"
              .formatted(name.value(), table.name()));
    }
    return Optional.of(table);
  }

  private Optional<TableConstraint> indexOf(Table table) {
    return table.constraints().stream()
        .filter(each -> each.kind().isIndex())
        .filter(key -> key.name().equals(statement.written().getLast().value()))
        .findAny();
  }

  private Stream<String> schemas(NameResolution resolution) {
    String own = ObjectNames.schemaOf(statement.index());
    return statement.written().size() > 1
        ? Stream.of(own)
        : Stream.concat(
            Stream.of(ObjectNames.TEMPORARY_SCHEMA, own),
            resolution.search().path().stream()
                .map(
                    schema ->
                        schema.equals(ObjectNames.OWN_SCHEMA)
                            ? snapshot.user().currentName()
                            : schema));
  }
}
