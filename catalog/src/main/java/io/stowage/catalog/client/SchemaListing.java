package io.stowage.catalog.client;

import io.stowage.catalog.reply.SchemaObject;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** All schemas, views and comments, whoever may see them. The schema public is not listed. */
public final class SchemaListing {
  private final Map<String, SchemaObject> objects = new TreeMap<>();

  private SchemaListing() {}

  public static SchemaListing read(Catalog catalog) {
    SchemaListing listing = new SchemaListing();

    long bytes = 0;
    List<SchemaObject> page = catalog.call(new CatalogQuery.ListSchemaObjects(""));
    while (!page.isEmpty()) {
      bytes += page.stream().mapToLong(SchemaListing::heapBytes).sum();
      PlanningMemory.holdAtLeast(bytes);
      page.forEach(object -> listing.objects.put(object.name(), object));
      page = catalog.call(new CatalogQuery.ListSchemaObjects(page.getLast().name()));
    }
    return listing;
  }

  private static long heapBytes(SchemaObject object) {
    return MetadataSize.OBJECT
        + object.view().map(view -> MetadataSize.of(view.query())).orElse(0L)
        + object.comments().values().stream().mapToLong(MetadataSize::of).sum();
  }

  public List<SchemaObject> schemas() {
    return objects.values().stream().filter(object -> ObjectNames.isSchema(object.name())).toList();
  }

  public List<SchemaObject> views() {
    return defined(view -> !view.isFunction() && view.materialization().isEmpty());
  }

  public List<SchemaObject> functions() {
    return defined(View::isFunction);
  }

  public List<SchemaObject> materializedViews() {
    return defined(view -> view.materialization().isPresent());
  }

  public Optional<View> queryOf(String object) {
    return Optional.ofNullable(objects.get(object)).flatMap(SchemaObject::view);
  }

  private List<SchemaObject> defined(Predicate<View> isWanted) {
    return objects.values().stream()
        .filter(object -> object.view().filter(isWanted).isPresent())
        .toList();
  }

  /** The comments on an object, as {@link SchemaObject#comments} has them. */
  public Map<String, String> comments(String object) {
    return Optional.ofNullable(objects.get(object)).map(SchemaObject::comments).orElse(Map.of());
  }

  /** The comment on a schema, a table or a view, or on one of its columns. */
  public Optional<String> comment(String object, Optional<String> column) {
    return Optional.ofNullable(objects.get(object))
        .map(found -> found.comments().get(column.orElse(SchemaObject.ITSELF)));
  }
}
