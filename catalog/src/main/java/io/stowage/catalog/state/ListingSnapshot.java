package io.stowage.catalog.state;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.table.ManifestPager;
import io.stowage.catalog.table.TableSummaryBuilder;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * All that system tables list for one session and its user, as it was at one moment. It shares the
 * state's immutable values, and copies only the lists of them.
 *
 * @param tables by name
 */
record ListingSnapshot(
    SystemTableVisibility visibility,
    NavigableMap<String, TableSummaryBuilder.OwnedTable> tables,
    List<TableVersionSet> withSecondLayouts,
    NavigableMap<String, NamespaceReader.ListedDefinition> definitions,
    List<CatalogUser> users,
    List<TableGrant> grants,
    List<UsableLocation> locations,
    PagedSortedMap history,
    ClusterTopology topology) {
  Object answer(CatalogQuery<?> query) {
    return switch (query) {
      case CatalogQuery.ListTables(String after, int limit) ->
          TableSummaryBuilder.page(
                  tables.tailMap(after, false).values().stream()
                      .limit(CatalogQueryProcessor.pageSize(limit)),
                  topology)
              .get();
      case CatalogQuery.ListPartitions(String name) ->
          versionsOf(name)
              .map(versions -> TableSummaryBuilder.partitions(versions, topology))
              .orElse(List.of());
      case CatalogQuery.ListSecondLayoutsAfter(String after) ->
          TableSummaryBuilder.secondLayouts(
              TableSummaryBuilder.pageAfter(withSecondLayouts, after), topology);
      case CatalogQuery.ListSchemaObjects(String after) ->
          NamespaceReader.pageOf(definitions.tailMap(after, false).values().stream());
      case CatalogQuery.ReadFirstManifestPage(String name) ->
          versionsOf(name)
              .flatMap(
                  versions ->
                      versions
                          .current()
                          .map(version -> pager().first(name, versions, version, _ -> true)));
      case CatalogQuery.ReadNextManifestPage(ManifestPosition from) ->
          versionsOf(from.key()).flatMap(versions -> pager().next(versions, from));
      case CatalogQuery.ListUsers() -> users;
      case CatalogQuery.ListGrantsAfter(Optional<TableGrant> after) ->
          NamespaceReader.pageOf(grants, after);
      case CatalogQuery.ListLocations(UserIdentity user) when isOf(user) -> locations;
      case CatalogQuery.ReadVisibility(UserIdentity user) when isOf(user) -> visibility;
      default ->
          throw new StowageException(
              SqlState.PROTOCOL_VIOLATION,
              "this snapshot cannot answer " + query.getClass().getSimpleName());
    };
  }

  private Optional<TableVersionSet> versionsOf(String name) {
    return Optional.ofNullable(tables.get(name)).map(TableSummaryBuilder.OwnedTable::versions);
  }

  private ManifestPager pager() {
    return ManifestPager.forOneReply();
  }

  private boolean isOf(UserIdentity user) {
    return visibility.reader().equals(user);
  }
}
