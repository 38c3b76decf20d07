package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.Value;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.LayoutJoinBinder;
import io.stowage.sql.bind.SecondLayoutDefinition;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Plans ALTER TABLE ... ADD LAYOUT, REFRESH LAYOUT and DROP LAYOUT.
 *
 * <p>A build or a refresh is a write with a declared layout, so it has a naive twin like any other.
 * It relies on the table's layout version but not on its data version: rows that are inserted while
 * it runs become the layout's remainder.
 */
record SecondLayoutStatementPlanner(
    Catalog catalog,
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    TableChangeBuilder targets) {

  PlannedStatement plan(SqlStatement.ChangeSecondLayout statement) {

    Table withAll = snapshot.tableWithAllLayouts(statement.table(), catalog);
    return switch (statement) {
      case SqlStatement.AddLayout add -> add(add, withAll);
      case SqlStatement.RefreshLayout refresh ->
          refresh(withAll, withAll.secondLayout(refresh.name()));
      case SqlStatement.DropLayout drop -> drop(drop, withAll);
    };
  }

  private PlannedStatement add(SqlStatement.AddLayout add, Table table) {
    if (table.findSecondLayout(add.name()).isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT,
          "table \"%s\" already has a layout \"%s\"; drop it, or choose another name"
              .formatted(table.name(), add.name()));
    }
    Optional<JoinedTables> joined =
        add.join()
            .map(join -> LayoutJoinBinder.bind(join, table, snapshot.tables().get(join.partner())));
    SecondLayoutDefinition definition =
        joined
            .map(both -> SecondLayoutDefinition.bind(add, both, snapshot.binder()))
            .orElseGet(() -> SecondLayoutDefinition.bind(add, table, snapshot.binder()));
    SecondLayout empty =
        new SecondLayout(
            add.name(),
            definition.fields(),
            definition
                .layout()
                .withPartitioning(targets.placed(definition.layout().partitioning())),
            0,
            TableStatistics.empty(definition.fields().size()),
            List.of(),
            table.statistics().rows(),
            table.statistics().files(),
            snapshot.user().equals(UserIdentity.SYSTEM),
            List.of(),
            joined.map(both -> both.storing(definition.fields())));
    if (joined.isPresent()) {
      return storedJoins().build(joined.get(), empty, OptionalLong.empty());
    }
    return writing(
        table, empty, Map.of(), context -> build(empty, OptionalLong.empty(), context, table));
  }

  private StoredJoinStatementPlanner storedJoins() {
    return new StoredJoinStatementPlanner(catalog, snapshot, settings);
  }

  /** A layout whose table has gone to another group is built again there. */
  private PlannedStatement refresh(Table table, SecondLayout stored) {
    Layout wanted =
        table
            .layout()
            .slices()
            .map(
                slices ->
                    stored
                        .layout()
                        .following(slices.group(), snapshot.topology().placement().widthOf(slices)))
            .orElse(stored.layout());
    boolean moves = !wanted.equals(stored.layout());
    SecondLayout layout = moves ? stored.retyped(wanted, stored.join()) : stored;
    if (layout.isJoin()) {
      return storedJoins().refresh(new NamedStoredJoin(table, layout));
    }
    if (!layout.lags() && !moves) {
      return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
    }
    return writing(
        table,
        layout,
        Map.of(layout.name(), layout.version()),
        context ->
            moves || needsRebuild(context.input(table.name()).table(), layout.name())
                ? build(layout, OptionalLong.of(layout.version()), context, table)
                : extend(layout, context, table));
  }

  private static PlannedStatement drop(SqlStatement.DropLayout drop, Table table) {
    if (drop.ifExists() && table.findSecondLayout(drop.name()).isEmpty()) {
      return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
    }
    return PlannedStatement.withKnownResult(
        drop.writes(),
        AttemptResult.of(new TableChange.DropLayout(table.secondLayout(drop.name()).name())));
  }

  private PlannedStatement writing(
      Table table,
      SecondLayout layout,
      Map<String, Long> layoutVersions,
      PlannedStatement.Body body) {
    snapshot.requireTwoMachines(table.name());
    var assumption =
        new TableVersionAssumption(
            table.name(), table.layoutVersion(), OptionalLong.empty(), layoutVersions);
    return new PlannedStatement(
        JobReadWriteSet.forMaintenance(assumption, JobPurpose.SECOND_LAYOUT),
        JobDemand.ofExchange(remainderBytes(table, layout), snapshot.cluster().workers()),
        body);
  }

  /** Whether the layout covers nothing, or a key has become too frequent since it was built. */
  private static boolean needsRebuild(Table table, String name) {
    SecondLayout layout = table.secondLayout(name);
    return layout.remainderFiles() == table.statistics().files()
        || hotKeySampler(table, layout)
            .filter(sampler -> !layout.omittedKeys().containsAll(sampler.hotByStatistics()))
            .isPresent();
  }

  private AttemptResult build(
      SecondLayout layout, OptionalLong replaces, AttemptContext context, Table table)
      throws InterruptedException {
    TableManifest source = context.input(table.name());
    SecondLayout built = layout.omitting(findKeysToOmit(source, layout, context));
    return AttemptResult.of(
        new TableChange.BuildLayout(
            built.name(),
            replaces,
            built.fields(),
            built.omittedKeys(),
            built.automatic(),
            write(source, built, context),
            Optional.empty()));
  }

  private AttemptResult extend(SecondLayout layout, AttemptContext context, Table table)
      throws InterruptedException {
    TableManifest remainder =
        context.input(table.name()).part(new TablePart.Remainder(layout.name()));
    TableChange.TableContents written = write(remainder, layout, context);
    return AttemptResult.of(
        new TableChange.ExtendLayout(
            layout.name(),
            new TableChange.Append(
                layout.version(),
                written.layout(),
                List.of(),
                written.statistics(),
                written.files())));
  }

  /** Writes the rows of {@code source} that the layout stores, into new files of that layout. */
  private TableChange.TableContents write(
      TableManifest source, SecondLayout layout, AttemptContext context)
      throws InterruptedException {
    Table table = source.table();
    Table stored = layout.asTable(table);
    List<Field> fields = stored.fields();
    if (source.files().isEmpty()) {
      return TableChange.TableContents.empty(fields, layout.layout());
    }
    List<Column> columns =
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Column(i + 1, fields.get(i).name(), fields.get(i).type()))
            .toList();
    Expr filter =
        layout.omittedKeys().isEmpty()
            ? Literal.TRUE
            : layout.stores(columns.get(layout.fields().indexOf(layout.firstKeyField())));
    LogicalQuery query =
        writeInto(stored, LogicalPlan.of(new Scan(table.name(), columns, layout.fields(), filter)));
    return contentsOf(stored, context.run(planOver(table, query, context), source, 0));
  }

  /** A query that writes rows into the files of a layout, which is described as a table. */
  static LogicalQuery writeInto(Table stored, LogicalPlan rows) {
    return LogicalQuery.of(
        LogicalPlan.of(
            new LogicalWrite(stored.name(), stored.fields(), rows.columns(), stored.layout()),
            rows));
  }

  /** The files that such a query has written. */
  static TableChange.TableContents contentsOf(Table stored, ExecutedPlan executed) {
    TableChange.TableContents written = ((ExecutedPlanOutput.Files) executed.output()).contents();
    // The files may be sorted further than the layout is. Without files, no range bounds are
    // chosen.
    return written.files().isEmpty()
        ? TableChange.TableContents.empty(stored.fields(), stored.layout())
        : new TableChange.TableContents(
            stored.fields(),
            stored.layout().withPartitioning(written.layout().partitioning()),
            List.of(),
            written.statistics(),
            written.files());
  }

  private List<Value> findKeysToOmit(
      TableManifest source, SecondLayout layout, AttemptContext context)
      throws InterruptedException {
    Optional<HotKeySampler> sampler = hotKeySampler(source.table(), layout);
    if (sampler.isEmpty() || source.files().isEmpty()) {
      return List.of();
    }
    PlanWithReplanSettings plan = planOver(source.table(), sampler.get().query(), context);
    return sampler.get().keysToOmit(context.runSideQuery(plan, source));
  }

  private static Optional<HotKeySampler> hotKeySampler(Table table, SecondLayout layout) {
    return layout.layoutInTable().partitioning()
            instanceof TablePartitioning.Partitioned partitioned
        ? Optional.of(
            new HotKeySampler(table, partitioned.keys(), partitioned.slices().partitions()))
        : Optional.empty();
  }

  private PlanWithReplanSettings planOver(Table table, LogicalQuery query, AttemptContext context) {
    OptimizerSettings plain = settings.distrustingContents().withSecondLayouts(false);
    return context.metrics().planning(() -> snapshot.with(table).plan(query, plain));
  }

  /** About how many bytes of the layout's fields the rows that it does not cover have. */
  private static long remainderBytes(Table table, SecondLayout layout) {
    TableStatistics statistics = table.statistics();
    double bytes =
        (double)
            layout.fields().stream()
                .map(statistics.fields()::get)
                .mapToLong(FieldStatistics::bytes)
                .sum();
    return (long) (bytes * layout.remainderRows() / Math.max(1, statistics.rows()));
  }
}
