package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * {@code system.schemas}, which anybody may read, {@code system.views} and {@code
 * system.view_inputs}.
 */
final class SchemaSystemTables {
  static final SystemTable<SchemaObject> SCHEMAS =
      new SystemTable<>(
          "system.schemas",
          List.of(
              text("name", schema -> ObjectNames.schemaOf(schema.name())),
              text("owner", SchemaObject::owner)),
          (sources, _) ->
              Stream.concat(Stream.of(publicSchema()), listing(sources).schemas().stream()));

  static final SystemTable<SchemaObject> VIEWS =
      new SystemTable<>(
          "system.views",
          List.of(
              text("name", SchemaObject::name),
              text("owner", SchemaObject::owner),
              text("query", view -> view.view().orElseThrow().query())),
          SchemaSystemTables::views);

  static final SystemTable<Map.Entry<String, String>> VIEW_INPUTS =
      new SystemTable<>(
          "system.view_inputs",
          List.of(text("view_name", Map.Entry::getKey), text("input", Map.Entry::getValue)),
          (sources, pushdown) ->
              views(sources, pushdown)
                  .flatMap(view -> view.view().stream())
                  .flatMap(
                      view ->
                          view.inputs().stream()
                              .map(input -> Map.entry(view.name(), input.relation())))
                  .distinct());

  private SchemaSystemTables() {}

  private static SchemaObject publicSchema() {
    return new SchemaObject(
        ObjectNames.ofSchema(ObjectNames.PUBLIC_SCHEMA),
        BuiltInUsers.ADMIN,
        Optional.empty(),
        Map.of());
  }

  private static Stream<SchemaObject> views(
      SystemTableSources sources, SystemTablePushdown pushdown) {
    return listing(sources).views().stream()
        .filter(view -> pushdown.visibility().includes(view.name()));
  }

  private static SchemaListing listing(SystemTableSources sources) {
    return SchemaListing.read(sources.catalog(), sources.catalog().topology().clusterVersion());
  }
}
