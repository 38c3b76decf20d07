package io.stowage.coordinator.systemtables;

import com.google.common.base.Suppliers;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.access.UserLimit;
import io.stowage.model.table.Table;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgcatalog.ListedRelation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads from the catalog what one query of pg_catalog or information_schema may show its user. */
public final class CatalogDatabaseListing implements DatabaseListing {
  private static final String PUBLIC = "public";
  private static final String SYSTEM = "system";

  private final Catalog catalog;
  private final SystemTableReadLimiter.Reader reader;

  /** Reading this fails for a user who has been dropped, so everything else comes after it. */
  private final Supplier<SystemTableVisibility> visibility;

  public CatalogDatabaseListing(
      Catalog catalog, UserIdentity user, SystemTableReadLimiter.Reader reader) {
    this.catalog = catalog;
    this.reader = reader;
    visibility = Suppliers.memoize(() -> SystemTableScanInliner.visibilityOf(user, catalog));
  }

  @Override
  public List<ListedRelation> relations() {
    SystemTableVisibility visible = visibility.get();
    return Stream.concat(
            SystemTableScanInliner.all().map(CatalogDatabaseListing::systemTable),
            catalog
                .allTables()
                .filter(summary -> visible.includes(summary.table().name()))
                .map(this::table))
        .toList();
  }

  @Override
  public List<ListedSchema> schemas() {
    var _ = visibility.get();
    return Stream.of(PUBLIC, SYSTEM)
        .map(name -> new ListedSchema(name, BuiltInUsers.ADMIN, Optional.empty()))
        .toList();
  }

  @Override
  public List<ListedUser> users() {
    var _ = visibility.get();
    return catalog.call(new CatalogQuery.ListUsers()).stream()
        .map(
            user ->
                new ListedUser(
                    user.name(),
                    user.superuser(),
                    AccessSystemTables.canLogIn(user),
                    user.limit(UserLimit.MAX_SESSIONS) == UserLimit.UNLIMITED
                        ? -1
                        : user.limit(UserLimit.MAX_SESSIONS)))
        .toList();
  }

  @Override
  public List<ListedGrant> grants() {
    return catalog.call(new CatalogQuery.ListGrants()).stream()
        .map(
            grant ->
                new ListedGrant(
                    Optional.of(grant.table())
                        .filter(name -> !name.equals(TableGrant.ALL_TABLES))
                        .map(name -> PUBLIC + "." + name),
                    grant.grantee(),
                    grant.privilege().name()))
        .toList();
  }

  @Override
  public void reserve(long bytes) {
    reader.hold(bytes);
  }

  private ListedRelation table(TableSummary summary) {
    Table table = summary.table();
    var row =
        new ClusterSystemTables.TableRow(summary, visibility.get().seesBoundsOf(table.name()));
    return new ListedRelation(
        PUBLIC,
        table.name(),
        summary.owner(),
        ListedRelation.ListedColumn.of(table.fields()),
        new ListedRelation.Stored(table.statistics().rows(), summary.bytes(), row::layout),
        Map.of());
  }

  private static ListedRelation systemTable(Table table) {
    return new ListedRelation(
        SYSTEM,
        table.name().substring(SYSTEM.length() + 1),
        BuiltInUsers.ADMIN,
        ListedRelation.ListedColumn.of(table.fields()),
        ListedRelation.Computed.BUILT_IN,
        Map.of());
  }
}
