package io.stowage.coordinator.systemtables;

import com.google.common.base.Suppliers;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.RoleGraph;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.sql.parser.StoredViewText;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgcatalog.ListedFunction;
import io.stowage.sql.pgcatalog.ListedRelation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads from the catalog what one query of pg_catalog or information_schema may show its user. */
public final class CatalogDatabaseListing implements DatabaseListing {
  private static final String SYSTEM_SCHEMA = "system";

  private static final long MOST_TABLE_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private final Catalog catalog;
  private final LongConsumer reservation;

  /** Reading this fails for a user who has been dropped, so everything else comes after it. */
  private final Supplier<SystemTableVisibility> visibility;

  private final Supplier<SchemaListing> objects;
  private long tableBytes;

  /** {@code catalog} is that of the user's session, with its transaction and temporary tables. */
  public CatalogDatabaseListing(Catalog catalog, UserIdentity user, LongConsumer reservation) {
    this.catalog = catalog;
    this.reservation = reservation;
    visibility = Suppliers.memoize(() -> SystemTableScanInliner.visibilityOf(user, catalog));
    objects = Suppliers.memoize(() -> SchemaListing.read(catalog));
  }

  @Override
  public List<ListedRelation> relations() {

    SystemTableVisibility visible = visibility.get();
    return Stream.of(
            SystemTableScanInliner.all()
                .map(
                    table ->
                        relation(
                            ObjectIds.NONE,
                            table.name(),
                            BuiltInUsers.ADMIN,
                            table.fields(),
                            ListedRelation.Computed.BUILT_IN)),
            catalog
                .allTables()
                .filter(summary -> visible.includes(summary.table().name()))
                .map(this::table),
            objects.get().views().stream()
                .filter(view -> visible.includes(view.name()))
                .map(this::view))
        .flatMap(some -> some)
        .toList();
  }

  @Override
  public List<ListedFunction> functions() {
    SystemTableVisibility visible = visibility.get();
    return objects.get().functions().stream()
        .filter(function -> visible.includes(function.name()))
        .map(
            function ->
                new ListedFunction(
                    function.id(),
                    ObjectNames.schemaOf(function.name()),
                    ObjectNames.localName(function.name()).replace(ObjectNames.FUNCTION_MARK, ""),
                    function.owner(),
                    function.view().orElseThrow().query(),
                    objects.get().comment(function.name(), Optional.empty())))
        .toList();
  }

  /** As in PostgreSQL, everybody may know the names of all schemas. */
  @Override
  public List<ListedSchema> schemas() {
    var _ = visibility.get();
    return Stream.concat(
            objects.get().schemas().stream()
                .map(
                    schema ->
                        schema(schema.id(), ObjectNames.schemaOf(schema.name()), schema.owner())),
            Stream.of(ObjectNames.PUBLIC_SCHEMA, ObjectNames.TEMPORARY_SCHEMA, SYSTEM_SCHEMA)
                .map(name -> schema(ObjectIds.NONE, name, BuiltInUsers.ADMIN)))
        .toList();
  }

  @Override
  public List<ListedUser> users() {
    var _ = visibility.get();
    List<CatalogUser> users = catalog.call(new CatalogQuery.ListUsers());
    RoleGraph graph = RoleGraph.of(users);
    return users.stream()
        .map(
            user ->
                new ListedUser(
                    user.since(),
                    user.name(),
                    user.superuser(),
                    user.canLogIn(),
                    user.limit(UserLimit.MAX_SESSIONS) == UserLimit.UNLIMITED
                        ? -1
                        : user.limit(UserLimit.MAX_SESSIONS),
                    user.hasOwnSchema(),
                    new GraphRoles(graph, user),
                    List.copyOf(user.role().defaults())))
        .toList();
  }

  @Override
  public List<ListedGrant> grants() {
    Map<String, String> qualifiedNames = new HashMap<>();
    return catalog
        .allGrants()
        .map(
            grant ->
                new ListedGrant(
                    Optional.of(grant.table())
                        .filter(name -> !name.equals(TableGrant.ALL_TABLES))
                        .map(
                            name ->
                                qualifiedNames.computeIfAbsent(
                                    name, CatalogDatabaseListing::qualified)),
                    grant.grantee(),
                    grant.privilege().name()))
        .toList();
  }

  @Override
  public void reserve(long bytes) {
    reservation.accept(bytes);
  }

  private ListedSchema schema(long id, String name, String owner) {
    return new ListedSchema(
        id, name, owner, objects.get().comment(ObjectNames.ofSchema(name), Optional.empty()));
  }

  private ListedRelation table(TableSummary summary) {
    Table table = summary.table();
    tableBytes += MetadataSize.of(table);
    if (tableBytes > MOST_TABLE_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables do not fit this coordinator's memory; query system.tables, or give it more");
    }
    PlanningMemory.holdAtLeast(tableBytes);
    var row =
        new ClusterSystemTables.TableRow(summary, visibility.get().seesBoundsOf(table.name()));
    Optional<View> query = objects.get().queryOf(table.name());
    return relation(
        summary.id(),
        table.name(),
        summary.owner(),
        table.fields(),
        new ListedRelation.Stored(
            table.statistics().rows(),
            summary.bytes(),
            row::layout,
            table.constraints(),
            query.map(CatalogDatabaseListing::definitionOf),
            query
                .flatMap(View::materialization)
                .map(View.Materialization::populated)
                .orElse(true)));
  }

  private ListedRelation view(SchemaObject object) {
    View view = object.view().orElseThrow();

    return relation(object.id(), view.name(), object.owner(), view.fields(), definitionOf(view));
  }

  private static ListedRelation.Computed definitionOf(View view) {
    return new ListedRelation.Computed(
        Optional.of(new StoredViewText(view).text()),
        view.inputs().stream().map(input -> qualified(input.relation())).distinct().toList());
  }

  private ListedRelation relation(
      long id, String name, String owner, List<Field> fields, ListedRelation.Contents contents) {
    return new ListedRelation(
        id,
        ObjectNames.schemaOf(name),
        ObjectNames.localName(name),
        owner,
        ListedRelation.ListedColumn.of(fields),
        contents,
        objects.get().comments(name));
  }

  private static String qualified(String name) {
    return ObjectNames.schemaOf(name) + "." + ObjectNames.localName(name);
  }

  private static final class GraphRoles implements ListedRoles {
    private final RoleGraph graph;
    private final CatalogUser user;
    private final Supplier<Set<String>> inherited;

    GraphRoles(RoleGraph graph, CatalogUser user) {
      this.graph = graph;
      this.user = user;
      inherited = Suppliers.memoize(() -> Set.copyOf(graph.inheritedBy(user.name())));
    }

    @Override
    public boolean inherits() {
      return !user.role().noInherit();
    }

    @Override
    public List<RoleMembership> memberships() {
      return user.role().memberships();
    }

    @Override
    public Set<String> all() {
      return Set.copyOf(graph.rolesOf(user.name()));
    }

    @Override
    public Set<String> inherited() {
      return inherited.get();
    }

    @Override
    public boolean administers(String role) {
      return graph.administers(user.name(), role);
    }
  }
}
