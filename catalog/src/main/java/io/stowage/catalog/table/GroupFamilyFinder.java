package io.stowage.catalog.table;

import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Finds the co-location group for a job none of whose tables is in one.
 *
 * @param ownerOf gives the owner of a table or a schema
 */
public record GroupFamilyFinder(List<TableVersionSet> tables, UnaryOperator<String> ownerOf) {
  /**
   * A table whose owner has loaded nothing into its schema is probably derived from the tables of
   * that schema's owner.
   */
  public GroupFamily find(CatalogQuery.FindGroupFamily query) {
    String table = query.table();
    GroupFamily own = of(query.creator().orElseGet(() -> ownerOf.apply(table)), table);
    if (query.creator().isPresent() || !own.versions().isEmpty()) {
      return own;
    }
    GroupFamily shared =
        of(ownerOf.apply(ObjectNames.ofSchema(ObjectNames.schemaOf(table))), table);
    return new GroupFamily(own.id(), shared.versions());
  }

  private GroupFamily of(String owner, String table) {
    long id = GroupFamily.idOf(owner, table);
    return new GroupFamily(
        id,
        tables.stream()
            .flatMap(
                each ->
                    each.current().flatMap(version -> version.table().layout().slices()).stream())
            .map(Scheme::group)
            .filter(group -> group.id() == id)
            .distinct()
            .toList());
  }
}
