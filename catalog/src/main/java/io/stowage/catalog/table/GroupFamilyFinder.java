package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.ObjectNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the co-location group for a job none of whose tables is in one.
 *
 * @param ownerOf gives the owner of a table or a schema
 */
public record GroupFamilyFinder(
    List<TableVersionSet> tables, ClusterTopology topology, UnaryOperator<String> ownerOf) {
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
    return new GroupFamily(own.id(), shared.versions(), shared.largestBytes());
  }

  /** That of each table which is in one. */
  public Stream<ColocationGroup> groups() {
    return tables.stream()
        .flatMap(
            table -> table.current().flatMap(version -> version.table().layout().slices()).stream())
        .map(Scheme::group);
  }

  /** Tables that are wider than the largest are left over from before the group was narrowed. */
  private GroupFamily of(String owner, String table) {
    long id = GroupFamily.idOf(owner, table);
    Map<ColocationGroup, Long> largest = new LinkedHashMap<>();
    for (TableVersionSet each : tables) {
      each.current()
          .map(TableVersion::table)
          .ifPresent(
              member ->
                  member
                      .layout()
                      .slices()
                      .map(Scheme::group)
                      .filter(group -> group.id() == id)
                      .ifPresent(
                          group -> largest.merge(group, member.statistics().bytes(), Math::max)));
    }
    long bytes = largest.values().stream().max(Long::compare).orElse(0L);
    int widest =
        largest.entrySet().stream()
            .filter(version -> version.getValue() >= bytes / 2)
            .mapToInt(version -> widthOf(version.getKey()))
            .max()
            .orElse(0);
    return new GroupFamily(
        id,
        largest.keySet().stream()
            .filter(group -> group.declared() || widthOf(group) <= widest)
            .toList(),
        bytes);
  }

  private int widthOf(ColocationGroup group) {
    return group.width(topology.placement().slices());
  }
}
