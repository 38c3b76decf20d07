package io.stowage.coordinator.systemtables;

import com.google.common.base.Suppliers;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery.ReadVisibility;
import io.stowage.catalog.request.CatalogQuery.ReadVisibilityWithoutTables;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lets any query read system tables, by replacing each scan of one with the rows that it wants. */
public final class SystemTableScanInliner {
  private static final Limit NO_LIMIT = new Limit(List.of(), 0, Limit.ALL);

  private static final Map<String, SystemTable<?>> BY_NAME =
      Stream.<SystemTable<?>>of(
              JobsSystemTable.TABLE,
              ClusterSystemTables.TABLES,
              ClusterSystemTables.PARTITIONS,
              ClusterSystemTables.NODES,
              ActivitySystemTables.PLANS,
              StagesSystemTable.TABLE,
              ActivitySystemTables.REPAIRS,
              ActivitySystemTables.WORKER_LOAD,
              ActivitySystemTables.LOAD_HISTORY,
              SecondLayoutsSystemTable.TABLE,
              AdviceSystemTable.TABLE,
              LocationsSystemTable.TABLE,
              ReceiptsSystemTable.TABLE,
              NightSystemTables.NIGHTS,
              NightSystemTables.STEPS,
              HistorySystemTables.TABLE_HISTORY,
              HistorySystemTables.TOTALS,
              HistorySystemTables.BACKUPS,
              HistorySystemTables.UNERASED,
              SchemaSystemTables.SCHEMAS,
              SchemaSystemTables.VIEWS,
              SchemaSystemTables.VIEW_INPUTS,
              AuditSystemTables.AUDIT,
              AuditSystemTables.STATUS,
              AccessSystemTables.USERS,
              AccessSystemTables.POOLS,
              AccessSystemTables.POOL_USERS,
              AccessSystemTables.GRANTS)
          .collect(Collectors.toUnmodifiableMap(SystemTable::name, table -> table));

  /** What a scan of the audit means to a statement. */
  public enum AuditParts {
    /** No row of it has been stored yet. */
    RECENT,
    RECENT_AND_STORED,
    /** The system is rewriting the stored table, or building a layout of it. */
    STORED
  }

  private final SystemTableSources sources;
  private final UserIdentity user;
  private final AuditParts audit;
  private final SystemTableReadLimiter.Reader reader;
  private final Supplier<AtomicInteger> lastColumnId;

  private SystemTableScanInliner(
      LogicalQuery query,
      SystemTableSources sources,
      UserIdentity user,
      AuditParts audit,
      SystemTableReadLimiter.Reader reader) {
    this.sources = sources;
    this.user = user;
    this.audit = audit;
    this.reader = reader;
    lastColumnId =
        Suppliers.memoize(
            () ->
                new AtomicInteger(
                    query
                        .nodes()
                        .flatMap(node -> node.columns().stream())
                        .mapToInt(Column::id)
                        .max()
                        .orElse(0)));
  }

  static Stream<Table> all() {
    return BY_NAME.values().stream().map(SystemTable::table);
  }

  public static Set<String> names() {
    return BY_NAME.keySet();
  }

  public static Optional<Table> find(String name) {
    return named(name).map(SystemTable::table);
  }

  private static Optional<SystemTable<?>> named(String name) {
    return Optional.<SystemTable<?>>ofNullable(BY_NAME.get(name))
        .or(() -> PgCatalogSystemTables.find(name));
  }

  public static LogicalQuery inline(
      LogicalQuery query,
      SystemTableSources sources,
      UserIdentity user,
      AuditParts audit,
      SystemTableReadLimiter.Reader reader) {
    var inliner = new SystemTableScanInliner(query, sources, user, audit, reader);
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>(query.shared());
    shared.replaceAll((_, plan) -> inliner.inline(plan, NO_LIMIT));
    return new LogicalQuery(shared, inliner.inline(query.root(), NO_LIMIT));
  }

  static SystemTableVisibility visibilityOf(UserIdentity user, Catalog catalog) {
    return user.equals(UserIdentity.ADMIN)
        ? SystemTableVisibility.OF_ADMIN
        : catalog.call(new ReadVisibility(user));
  }

  /** {@code limit} is one that stands above the plan, with nothing but projections in between. */
  private LogicalPlan inline(LogicalPlan plan, Limit limit) {
    if (plan.operator() instanceof Scan scan && named(scan.table()).isPresent()) {
      SystemTable<?> table = named(scan.table()).orElseThrow();
      boolean ordersByOwnColumns =
          limit.order().stream().map(SortKey::column).allMatch(scan.columns()::contains);
      Limit wanted = ordersByOwnColumns ? limit : NO_LIMIT;
      List<Field> fields = table.table().fields();
      // Whoever may read the audit sees all its rows.
      boolean isAudit = scan.table().equals(Privilege.AUDIT);
      UserIdentity viewer = isAudit ? UserIdentity.ADMIN : user;
      var pushdown =
          new SystemTablePushdown(
              scan,
              wanted,
              fields,
              viewer.equals(UserIdentity.ADMIN)
                  ? SystemTableVisibility.OF_ADMIN
                  : sources.catalog().call(new ReadVisibilityWithoutTables(viewer)),
              Suppliers.memoize(() -> visibilityOf(viewer, sources.catalog())));
      if (isAudit) {
        return audit == AuditParts.STORED
            ? plan
            : new AuditScan(sources.catalog(), pushdown)
                .plan(
                    reader,
                    audit == AuditParts.RECENT_AND_STORED,
                    lastColumnId.get()::incrementAndGet);
      }
      return new SystemTableRowCollector(pushdown, table.deliversInOrder(pushdown), reader)
          .collect(table.rows(sources, pushdown));
    }
    Limit below =
        plan.operator() instanceof Limit own
            ? own
            : plan.operator() instanceof Project ? limit : NO_LIMIT;
    return new LogicalPlan(
        plan.operator(), plan.inputs().stream().map(input -> inline(input, below)).toList());
  }
}
