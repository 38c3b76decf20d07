package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.MaterializedTable;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogQuery.ReadTables;
import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.coordinator.adaptive.ExtraOperators;
import io.stowage.coordinator.external.ExternalData;
import io.stowage.coordinator.external.ExternalTableResolver;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.View;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.sql.bind.PlanSizeLimit;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ViewFileCalls;
import io.stowage.sql.statement.SqlStatement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables and the topology that a statement is planned against.
 *
 * @param now the job's current time, which stays the same through all its attempts
 * @param external opens the external tables that {@code tables} is asked for
 * @param views those among {@code tables} that the statement reads
 * @param closed the inputs of those views that the user may read only through them
 * @param hiddenBounds the tables whose range bounds were taken from others, and are not the user's
 *     to know
 * @param claimed the table that the statement fills, if another user has taken its name
 * @param stored the tables of the catalog that the statement names
 * @param filtersHiddenRows set once a condition of the user's has entered a view that hides rows
 * @param cluster the part of the cluster that the job runs on
 */
public record PlanningSnapshot(
    TableLookup tables,
    ClusterTopology topology,
    Instant now,
    UserIdentity user,
    ExternalTableResolver external,
    List<View> views,
    List<String> closed,
    List<String> hiddenBounds,
    Optional<ClaimedTarget> claimed,
    List<Table> stored,
    List<MaterializedTable> materialized,
    AtomicBoolean filtersHiddenRows,
    ClusterShape cluster) {
  /** How many jobs a plan expects to share a worker's memory with, itself included. */
  private static final int JOBS_SHARING_A_WORKER = 4;

  /**
   * Reads the tables that a statement names, in at most one call. Throws unless the user has the
   * required privileges.
   *
   * @param topologies gives a topology of at least the given version
   */
  public static PlanningSnapshot read(
      SqlStatement statement,
      UserIdentity user,
      NameResolution names,
      Instant now,
      Catalog catalog,
      LongFunction<ClusterTopology> topologies) {
    List<RequiredPrivilege> needs = RequiredPrivileges.of(statement);
    ReadTablesReply read =
        needs.isEmpty()
            ? ReadTablesReply.NOTHING
            : catalog.call(new ReadTables(user, needs, names));
    for (MaterializedTable view : read.materialized()) {
      // The owner wrote the query and gets its rows, so it must see no more than she may.
      if (!view.owner().equals(user)
          && needs.contains(new RequiredPrivilege(view.name(), RequiredPrivilege.Right.REFRESH))) {
        return read(statement, view.owner(), NameResolution.PUBLIC, now, catalog, topologies);
      }
    }
    MissedWritePlaceholder.rejectUse(statement, read);
    TableLookup stored = TableLookup.of(read.tables());
    Optional<ClaimedTarget> claimed = ClaimedTarget.of(statement, read);
    ClusterTopology topology = topologies.apply(read.topologyVersion());
    ExternalTableResolver external = new ExternalTableResolver(catalog, user, read.viewOwners());
    List<String> closed =
        Stream.concat(
                read.closed().stream(),
                read.views().stream()
                    .flatMap(view -> ViewFileCalls.in(view).stream())
                    .filter(call -> !external.mayRead(call))
                    .map(ExternalTableName::toString))
            .toList();
    boolean hasAudit = readsAudit(statement, read.views());
    TableLookup tables =
        name ->
            stored
                .find(name)
                .or(
                    () ->
                        SystemTableScanInliner.find(name)
                            .filter(_ -> hasAudit || !name.equals(Privilege.AUDIT)))
                .or(
                    () ->
                        PlanningClock.untimed(
                            () ->
                                external
                                    .find(name)
                                    .or(() -> external.findTarget(name, statement))));
    return new PlanningSnapshot(
        tables.withViews(read.views(), closed, isReadable(needs, read)),
        topology,
        now,
        user,
        external,
        read.views(),
        closed,
        hiddenBounds(read),
        claimed,
        read.tables(),
        read.materialized(),
        new AtomicBoolean(),
        topology.cluster(JOBS_SHARING_A_WORKER, ColocationGroup.CLUSTER));
  }

  /**
   * The catalog has checked the user's own right to read only what {@code needs} asks to read. If
   * the binder takes a name for any other object that it has sent, the parser has overlooked that
   * name.
   */
  private static Predicate<String> isReadable(List<RequiredPrivilege> needs, ReadTablesReply read) {
    Set<String> unchecked = new HashSet<>();
    read.tables().forEach(table -> unchecked.add(table.name()));
    read.views().forEach(view -> unchecked.add(view.name()));
    for (RequiredPrivilege need : needs) {
      if (need.right() == RequiredPrivilege.Right.SELECT
          || need.right() == RequiredPrivilege.Right.REFRESH) {
        unchecked.remove(need.table());
      }
    }
    return name -> !unchecked.contains(name);
  }

  /** If so, the catalog has checked the right to it. */
  private static boolean readsAudit(SqlStatement statement, List<View> views) {
    return statement.reads().contains(Privilege.AUDIT)
        || views.stream().anyMatch(view -> view.reads(Privilege.AUDIT));
  }

  /** What the statement has read so far that Begin does not pin. */
  public List<String> unpinnedSources(SqlStatement statement) {
    return Stream.concat(
            Stream.of(Privilege.AUDIT).filter(_ -> readsAudit(statement, views)),
            external.openedNames().stream())
        .toList();
  }

  SystemTableScanInliner.AuditParts auditPartsFor(SqlStatement statement) {
    if (stored.stream().noneMatch(table -> table.name().equals(Privilege.AUDIT))) {
      return SystemTableScanInliner.AuditParts.RECENT;
    }
    return user.equals(UserIdentity.SYSTEM) && !(statement instanceof SqlStatement.Insert)
        ? SystemTableScanInliner.AuditParts.STORED
        : SystemTableScanInliner.AuditParts.RECENT_AND_STORED;
  }

  /** A stored join may be divided at values of its partner, which may be closed. */
  private static List<String> hiddenBounds(ReadTablesReply read) {
    Stream<String> withJoins =
        read.tables().stream()
            .filter(_ -> !read.closed().isEmpty())
            .filter(
                table ->
                    table.secondLayouts().stream()
                        .anyMatch(
                            second -> second.isJoin() && second.layout().ranges().isPresent()))
            .map(Table::name);
    return Stream.concat(read.hiddenBounds().stream(), withJoins).toList();
  }

  public StatementBinder binder() {
    return new StatementBinder(
        tables, cluster(), now, user.currentName(), Optional.of(() -> filtersHiddenRows.set(true)));
  }

  /**
   * Throws if the table that a statement changes or copies is missing because its schema is. As in
   * PostgreSQL, a statement that only changes rows does not tell that from any other missing table.
   */
  public void requireSchemaOfTarget(SqlStatement statement, Catalog catalog) {
    Optional<String> schema =
        tableNamedAsObject(statement)
            .filter(
                table ->
                    tables.find(table).isEmpty()
                        && views.stream().noneMatch(view -> view.name().equals(table)))
            .filter(table -> !ObjectNames.isReserved(ObjectNames.schemaOf(table)))
            .flatMap(ObjectNames::requiredSchema);
    if (schema.isPresent()) {
      List<String> path = List.of(ObjectNames.schemaOf(schema.get()));
      if (catalog
          .call(
              new CatalogQuery.ResolveNames(
                  UserIdentity.ADMIN, new NameSearch(path, List.of(), Optional.empty())))
          .currentSchema()
          .isEmpty()) {
        throw ObjectKind.SCHEMA.missing(schema.get());
      }
    }
  }

  /**
   * Throws unless the name is that of a stored table or view. One from an older release can be
   * named like a table of pg_catalog, and may be dropped.
   */
  public void requireStored(String name) {
    if (tables.findView(name).isEmpty()
        && Optional.of(tables.get(name)).equals(SystemTableScanInliner.find(name))) {
      throw new StowageException(SqlState.INSUFFICIENT_PRIVILEGE, "system tables can only be read");
    }
  }

  private static Optional<String> tableNamedAsObject(SqlStatement statement) {
    if (statement instanceof SqlStatement.CopyOut copy) {
      return TokenCursor.of(copy.text()).peek(1).is("(")
          ? Optional.empty()
          : copy.reads().stream().findFirst();
    }
    return statement
        .writes()
        .filter(
            _ ->
                statement instanceof SqlStatement.CopyIn
                    || RequiredPrivileges.needsWholeTable(statement));
  }

  /** The fields in each line of the input of a COPY FROM or a CREATE TABLE FROM. */
  public List<Field> inputFields(SqlStatement statement) {
    TableChangeBuilder.rejectView(statement, tables);
    if (!(statement instanceof SqlStatement.CopyIn copy)) {
      return ((SqlStatement.CreateTableFrom) statement).definition().fields();
    }
    List<Field> all = tables.get(copy.table()).fields();
    return binder().positions(copy).stream()
        .map(i -> all.get(i).withIdentity(Optional.of(all.get(i).identityAt(i))))
        .toList();
  }

  ColocationGroup group() {
    return cluster.group();
  }

  /** The same, for a job that runs in this group. */
  PlanningSnapshot in(ColocationGroup group) {
    return group.equals(group())
        ? this
        : new PlanningSnapshot(
            tables,
            topology,
            now,
            user,
            external,
            views,
            closed,
            hiddenBounds,
            claimed,
            stored,
            materialized,
            filtersHiddenRows,
            topology.cluster(JOBS_SHARING_A_WORKER, group));
  }

  /** The same, with this table in place of any of its name. */
  PlanningSnapshot with(Table table) {
    TableLookup replaced =
        name -> name.equals(table.name()) ? Optional.of(table) : tables.find(name);
    return with(replaced, List.of());
  }

  /** The same, with other tables, of which some more have bounds that the user may not know. */
  PlanningSnapshot with(TableLookup replaced, List<String> moreHiddenBounds) {
    return new PlanningSnapshot(
        replaced.withViews(views, closed, tables::isReadable),
        topology,
        now,
        user,
        external,
        views,
        closed,
        Stream.concat(hiddenBounds.stream(), moreHiddenBounds.stream()).toList(),
        claimed,
        stored,
        materialized,
        filtersHiddenRows,
        cluster);
  }

  PlanningSnapshot with(List<TableManifest> inputs) {
    PlanningSnapshot all = this;
    for (TableManifest input : inputs) {
      all = all.with(input.table());
    }
    return all;
  }

  /** A plan holds values and counts of the rows of its tables, whichever a view leaves out. */
  void requireRightToSeePlan() {
    if (!closed.isEmpty()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to see a plan that reads \"%s\" through a view or for a key; that takes SELECT on it"
              .formatted(
                  ExternalTableName.parse(closed.getFirst())
                      .map(ExternalTableName::function)
                      .orElse(closed.getFirst())));
    }
  }

  PlanWithReplanSettings plan(LogicalQuery query, OptimizerSettings wanted) {
    return plan(query, wanted, Optimizer::plan);
  }

  /** For a query that writes a table's own rows again, and names no layout. */
  PlanWithReplanSettings planRewrite(Table table, LogicalQuery query, OptimizerSettings wanted) {
    PlanWithReplanSettings plan = plan(query, wanted);
    PlanChecker.checkRewrite(plan.checked().plan(), table);
    return plan;
  }

  PlanWithReplanSettings planAsWritten(LogicalQuery query, OptimizerSettings wanted) {
    return plan(query, wanted, Optimizer::planAsWritten);
  }

  /** The query with the join order and the transformations that its naive plan has. */
  LogicalQuery logicalPlanOf(LogicalQuery query, OptimizerSettings wanted) {
    PlanSizeLimit.check(query, cluster);
    return PlanningClock.timed(
        () -> new Optimizer(tables, cluster, forUser(wanted)).logicalPlanOf(query));
  }

  private OptimizerSettings forUser(OptimizerSettings wanted) {
    return wanted.withHiddenBounds(withHiddenBounds()).withClosedTables(Set.copyOf(closed));
  }

  private PlanWithReplanSettings plan(
      LogicalQuery query,
      OptimizerSettings wanted,
      BiFunction<Optimizer, LogicalQuery, CheckedPlan> search) {
    OptimizerSettings settings = forUser(wanted);
    PlanSizeLimit.check(query, cluster);
    external.prepareFor(query);
    return new PlanWithReplanSettings(
        PlanningClock.timed(() -> search.apply(new Optimizer(tables, cluster, settings), query)),
        settings,
        AdaptiveThresholds.of(cluster.workerMemory()),
        new ExternalData(external.opened(), Optional.empty()),
        group(),
        ExtraOperators.none());
  }

  /**
   * A plan's assumptions, with one that pins its target even if the plan does not read that. Keys
   * are not checked against a table that is empty, so it must be empty still.
   */
  List<TableVersionAssumption> pinning(String target, List<TableVersionAssumption> ofPlan) {
    Table table = tables.get(target);
    List<TableVersionAssumption> assumptions = new ArrayList<>(ofPlan);
    boolean reliesOnRows = table.statistics().files() == 0 && !table.declaredKeys().isEmpty();
    if (reliesOnRows || ofPlan.stream().noneMatch(read -> read.table().equals(target))) {
      assumptions.add(
          new TableVersionAssumption(
              target,
              table.layoutVersion(),
              reliesOnRows ? OptionalLong.of(table.dataVersion()) : OptionalLong.empty()));
    }
    return assumptions;
  }

  /**
   * Likewise, but only if the statement must run again after another has changed its target's rows.
   * One that adds rows has checked their keys against the old ones, and a REFRESH would undo a
   * newer one.
   */
  List<TableVersionAssumption> pinningIfNeeded(
      SqlStatement statement, List<TableVersionAssumption> ofPlan) {
    if (statement instanceof SqlStatement.CreateTableAs create && create.isRefresh()) {
      return pinning(create.table(), ofPlan);
    }
    return statement
        .fills()
        .filter(target -> !tables.get(target).declaredKeys().isEmpty())
        .map(target -> pinning(target, ofPlan))
        .orElse(ofPlan);
  }

  private Set<String> withHiddenBounds() {
    return withRanges(Stream.concat(closed.stream(), hiddenBounds.stream()));
  }

  ScannedFileSelector filesScannedBy(LogicalQuery query) {
    return ScannedFileSelector.of(query, withHiddenBounds());
  }

  /** Those of these tables that have a range layout. */
  Set<String> withRanges(Stream<String> names) {
    return names
        .filter(
            name -> tables.find(name).stream().flatMap(Table::rangeLayouts).findAny().isPresent())
        .collect(Collectors.toSet());
  }

  /** The purpose of a job that may give its table the range bounds of others, or will not. */
  JobPurpose purpose(boolean borrowsBounds) {
    return borrowsBounds ? JobPurpose.BORROWING_BOUNDS : JobPurpose.ORDINARY;
  }

  void requireWorker() {
    if (topology.workers().values().stream().noneMatch(RegisteredWorker::serves)) {
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES, "no worker is up; start one and try again");
    }
  }

  void requireTwoMachines(String table) {
    long machines =
        topology.up().stream().map(worker -> worker.spec().machine()).distinct().count();
    if (machines < Copyset.SAFE_COPIES) {
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES,
          "table \"%s\" must be written to two machines, but workers are up on %d; start more and try again"
              .formatted(table, machines));
    }
  }

  /** The snapshot lists only the second layouts that can be read, so this asks the catalog. */
  Table tableWithAllLayouts(String name, Catalog catalog) {
    return tables
        .get(name)
        .withSecondLayouts(
            catalog.call(new CatalogQuery.ListSecondLayouts(Optional.of(name))).stream()
                .map(SecondLayoutSummary::layout)
                .toList());
  }
}
