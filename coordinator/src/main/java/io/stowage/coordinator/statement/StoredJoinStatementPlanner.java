package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.Value;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.LayoutRetyper;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans ADD LAYOUT and REFRESH LAYOUT for a stored join. Both run the whole join, as a write with a
 * declared layout, and record the versions of the two tables that the attempt pinned. So no writer
 * waits for a build or makes it start again; the layout is then just stale from the start.
 */
record StoredJoinStatementPlanner(
    Catalog catalog, PlanningSnapshot snapshot, OptimizerSettings settings) {
  /** The statement does not name the partner, so the right to read that is checked here. */
  PlannedStatement refresh(NamedStoredJoin stored) {
    var select = new RequiredPrivilege(stored.partnerName(), RequiredPrivilege.Right.SELECT);
    TableLookup partner =
        TableLookup.of(
            catalog.call(new CatalogQuery.ReadTables(snapshot.user(), List.of(select))).tables());
    if (stored.isCurrent(partner)) {
      return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
    }
    return JoinedTables.find(stored.table(), stored.definition().join(), partner)
        .filter(joined -> joined.positionsOf(stored.definition().fields()).isPresent())
        .map(
            joined ->
                build(
                    joined,
                    withPresentTypes(stored.layout(), joined),
                    OptionalLong.of(stored.layout().version())))
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "layout \"%s\" of table \"%s\" needs a column or the table \"%s\" that no longer exists as it was; drop the layout"
                        .formatted(
                            stored.layout().name(), stored.table().name(), stored.partnerName())));
  }

  private SecondLayout withPresentTypes(SecondLayout layout, JoinedTables joined) {
    List<Field> before = layout.join().orElseThrow().fields();
    StoredJoin now = joined.storing(positionsOf(layout, joined));
    return now.fields().equals(before)
        ? layout
        : layout.retyped(
            new LayoutRetyper(before, now.fields(), Set.of(), snapshot.cluster())
                .apply(layout.layout()),
            Optional.of(now));
  }

  /**
   * Builds a layout whose fields all exist in the join.
   *
   * @param replaces the version of the layout that has this name, if there is one
   */
  PlannedStatement build(JoinedTables joined, SecondLayout layout, OptionalLong replaces) {

    snapshot.requireTwoMachines(joined.table().name());
    List<TableVersionAssumption> sameFields =
        Stream.of(joined.table(), joined.partner())
            .map(
                it ->
                    new TableVersionAssumption(it.name(), it.layoutVersion(), OptionalLong.empty()))
            .toList();
    TableStatistics estimate = joined.asTable().statistics();
    long bytes =
        positionsOf(layout, joined).stream()
            .mapToLong(field -> estimate.fields().get(field).bytes())
            .sum();
    return new PlannedStatement(
        new JobReadWriteSet(
            sameFields, Optional.of(joined.table().name()), JobPurpose.SECOND_LAYOUT),
        JobDemand.ofExchange(bytes, snapshot.cluster().workers()),
        context -> {
          JoinedTables pinned =
              new JoinedTables(
                  context.input(joined.table().name()).table(),
                  context.input(joined.partner().name()).table(),
                  joined.join());
          return AttemptResult.of(run(pinned, layout, replaces, context));
        });
  }

  private TableChange run(
      JoinedTables joined, SecondLayout layout, OptionalLong replaces, AttemptContext context)
      throws InterruptedException {
    List<Integer> fields = positionsOf(layout, joined);
    Optional<Integer> notNull = keyWithTooManyNulls(joined, layout.layout(), fields);
    Table stored = layout.asTable(joined.table());
    LogicalQuery query =
        SecondLayoutStatementPlanner.writeInto(stored, rowsOf(joined, fields, notNull));
    OptimizerSettings plain = settings.distrustingContents().withSecondLayouts(false);
    PlanningSnapshot pinned = snapshot.with(joined.table()).with(joined.partner());
    ExecutedPlan executed =
        context.run(context.metrics().planning(() -> pinned.plan(query, plain)));
    return new TableChange.BuildLayout(
        layout.name(),
        replaces,
        fields,
        notNull.isPresent() ? List.of(Value.NULL) : List.of(),
        layout.automatic(),
        SecondLayoutStatementPlanner.contentsOf(stored, executed),
        Optional.of(joined.storing(fields)));
  }

  /** Columns may have been added or dropped since the last build, so fields are found by name. */
  private static List<Integer> positionsOf(SecondLayout layout, JoinedTables joined) {
    return joined.positionsOf(layout.join().orElseThrow().fields()).orElseThrow();
  }

  /** The layout's only partition key, if its NULLs would overload one slice. */
  private static Optional<Integer> keyWithTooManyNulls(
      JoinedTables joined, Layout layout, List<Integer> fields) {
    if (!(layout.partitioning() instanceof TablePartitioning.Partitioned partitioned)
        || partitioned.keys().size() != 1) {
      return Optional.empty();
    }
    TableStatistics all = joined.asTable().statistics();
    int slices = partitioned.slices().partitions();
    return Optional.of(fields.get(partitioned.keys().getFirst()))
        .filter(
            key ->
                SecondLayout.keysToOmit(all.fields().get(key), all.rows(), slices)
                    .contains(Value.NULL));
  }

  /** The join, with these fields of the wide table as its columns. */
  private static LogicalPlan rowsOf(
      JoinedTables joined, List<Integer> fields, Optional<Integer> notNull) {
    List<Field> wide = joined.fields();
    List<Column> columns =
        IntStream.range(0, wide.size())
            .mapToObj(i -> new Column(i + 1, wide.get(i).name(), wide.get(i).type()))
            .toList();
    int ownFields = joined.table().fields().size();
    List<Column> own = columns.subList(0, ownFields);
    List<Column> partner = columns.subList(ownFields, columns.size());
    List<Join.Key> keys =
        IntStream.range(0, joined.join().keys().size())
            .mapToObj(
                i ->
                    new Join.Key(
                        own.get(joined.ownKeys().get(i)),
                        partner.get(joined.partnerKeys().get(i)),
                        false))
            .toList();
    Join join =
        new Join(JoinKind.INNER, keys, Literal.TRUE, fields.stream().map(columns::get).toList());
    return LogicalPlan.of(
        join,
        scan(joined.table(), own, join, notNull.map(columns::get)),
        scan(joined.partner(), partner, join, notNull.map(columns::get)));
  }

  /** Reads those of a table's columns that the join needs. */
  private static LogicalPlan scan(
      Table table, List<Column> all, Join join, Optional<Column> notNull) {
    List<Column> read =
        Stream.of(join.output(), join.keysOn(JoinSide.LEFT), join.keysOn(JoinSide.RIGHT))
            .flatMap(List::stream)
            .filter(all::contains)
            .distinct()
            .toList();
    Expr filter =
        notNull
            .filter(all::contains)
            .<Expr>map(key -> FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, key))
            .orElse(Literal.TRUE);
    return LogicalPlan.of(
        new Scan(table.name(), read, read.stream().map(all::indexOf).toList(), filter));
  }
}
