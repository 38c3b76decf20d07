package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.text;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.parser.StoredViewText;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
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
              text("query", view -> new StoredViewText(view.view().orElseThrow()).text())),
          SchemaSystemTables::views);

  static final SystemTable<Map.Entry<String, String>> VIEW_INPUTS =
      new SystemTable<>(
          "system.view_inputs",
          List.of(text("view_name", Map.Entry::getKey), text("input", Map.Entry::getValue)),
          SchemaSystemTables::viewInputs);

  private SchemaSystemTables() {}

  private static SchemaObject publicSchema() {
    return new SchemaObject(
        ObjectIds.NONE,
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

  /**
   * A view that the user cannot see is looked through, to those of its inputs that the user can.
   * Without them, {@code stowage run} would not know which of its jobs a reader must wait for.
   */
  private static Stream<Map.Entry<String, String>> viewInputs(
      SystemTableSources sources, SystemTablePushdown pushdown) {
    SetMultimap<String, String> inputs = LinkedHashMultimap.create();
    SchemaListing listing = listing(sources);
    Streams.concat(
            listing.views().stream(),
            listing.materializedViews().stream(),
            listing.functions().stream())
        .flatMap(view -> view.view().stream())
        .forEach(view -> view.inputs().forEach(input -> inputs.put(view.name(), input.relation())));
    Predicate<String> isSeen = pushdown.visibility()::includes;
    Traverser<String> throughHidden =
        Traverser.forGraph(name -> isSeen.test(name) ? Set.of() : inputs.get(name));
    return inputs.keySet().stream()
        .filter(isSeen)
        .flatMap(
            view ->
                Streams.stream(throughHidden.breadthFirst(inputs.get(view)))
                    .filter(input -> inputs.containsEntry(view, input) || isSeen.test(input))
                    .map(input -> Map.entry(view, input)));
  }

  private static SchemaListing listing(SystemTableSources sources) {
    return SchemaListing.read(sources.catalog());
  }
}
