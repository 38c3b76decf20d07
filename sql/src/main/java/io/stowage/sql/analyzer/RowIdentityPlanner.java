package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a plan columns in which no two of its rows agree, and whose values do not depend on how the
 * plan is run. A scan has its row ids, a join those of both sides, and an aggregate its keys.
 */
record RowIdentityPlanner(StatementBindingContext context) {
  private static final Literal DIGEST_KEY =
      new Literal(Value.Binary.of(new byte[16]), DataType.BYTEA);

  private static final int MOST_SHARED_COLUMNS = 8;

  /** Stands for the NULL of a padded row among whole numbers. */
  private static final Literal ABSENT = Literal.bigint(0x9E37_79B9_7F4A_7C15L);

  /**
   * A plan with the same rows and at least the same columns, and the columns that identify a row.
   */
  record Identified(LogicalPlan plan, List<Column> identity) {}

  Identified identify(LogicalPlan plan) {
    RowSizeAndCancellationGuard.checkCancelled();
    return switch (plan.operator()) {
      case Scan scan when hasRowIds(scan) -> {
        Column id =
            scan.columnOf(Table.ROW_ID)
                .orElseGet(() -> context.ids.fresh("row_id", DataType.BIGINT));
        yield new Identified(
            scan.readsRowIds() ? plan : LogicalPlan.of(scan.withRowIds(id)), List.of(id));
      }
      case GenerateSeries series -> new Identified(plan, List.of(series.column()));
      case Values values -> numbered(values);
      case Aggregate aggregate -> new Identified(plan, aggregate.keys());
      case Filter _, Window _, Limit _, Project _ ->
          passing(plan.operator(), List.of(identify(plan.input())));
      case Join join -> passing(join, sidesOf(join, plan.inputs()));
      case Unnest unnest -> unnested(unnest, identify(plan.input()));
      case UnionAll union -> united(union, plan.inputs());
      case MaterializedScan scan when context.shared.find(scan).isPresent() -> shared(scan);
      default -> byContents(plan);
    };
  }

  /** Whether {@link #identify} adds no exchange. */
  boolean isCheap(LogicalPlan plan) {
    return PlanWalk.reachable(plan, this::identifiedInputs).stream().allMatch(this::addsNoExchange);
  }

  private List<LogicalPlan> identifiedInputs(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Aggregate _ -> List.of();
      case MaterializedScan scan -> context.shared.find(scan).stream().toList();
      default -> plan.inputs();
    };
  }

  private boolean addsNoExchange(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Scan scan -> hasRowIds(scan);
      case GenerateSeries _, Values _, Aggregate _ -> true;
      case Filter _, Window _, Limit _, Project _, Join _, UnionAll _, Unnest _ -> true;
      case MaterializedScan scan -> context.shared.find(scan).isPresent();
      default -> false;
    };
  }

  /** These columns as arguments of {@link ScalarFunction#RANDOM}, after its key. */
  static List<Expr> arguments(Expr key, List<Column> identity) {
    return Stream.concat(
            Stream.of(key),
            identity.isEmpty()
                ? Stream.of(ABSENT)
                : identity.stream().map(RowIdentityPlanner::neverNull))
        .toList();
  }

  /** One value that tells rows apart as these columns do. */
  static Expr digest(List<Column> identity) {
    return new FunctionCall(
        ScalarFunction.RANDOM_UUID, arguments(DIGEST_KEY, identity), DataType.UUID);
  }

  private static Expr neverNull(Column column) {
    return column.type().isInteger()
        ? ConditionalFunctionResolver.coalesce(TypeCoercion.to(column, DataType.BIGINT), ABSENT)
        : ConditionalFunctionResolver.coalesce(
            FunctionCall.of(ScalarFunction.SORT_KEY, DataType.BYTEA, column, Literal.FALSE),
            DIGEST_KEY);
  }

  /** External files and system tables have none. */
  private boolean hasRowIds(Scan scan) {
    Table table = context.environment.tables().get(scan.table());
    return scan.readsRowIds() || (!table.isExternal() && table.statistics().files() > 0);
  }

  private static Identified passing(LogicalOperator operator, List<Identified> inputs) {
    List<Column> identity = inputs.stream().flatMap(input -> input.identity().stream()).toList();
    LogicalOperator wider =
        switch (operator) {
          case Project project ->
              new Project(
                  union(project.assignments(), identity.stream().map(Assignment::keep).toList()));
          case Join join ->
              new Join(join.kind(), join.keys(), join.residual(), union(join.output(), identity));
          default -> operator;
        };
    return new Identified(
        new LogicalPlan(wider, inputs.stream().map(Identified::plan).toList()), identity);
  }

  /** In a FULL JOIN, a row whose identity is all NULL must differ from the padding. */
  private List<Identified> sidesOf(Join join, List<LogicalPlan> inputs) {
    if (join.kind().isFilter()) {
      return List.of(identify(inputs.getFirst()), new Identified(inputs.getLast(), List.of()));
    }
    return inputs.stream()
        .map(input -> join.kind() == JoinKind.FULL ? packed(input, 0) : identify(input))
        .toList();
  }

  /**
   * The identity is a constant {@code number} and one value that sorts as the old identity does.
   */
  private Identified packed(LogicalPlan plan, int number) {
    Identified rows = identify(plan);
    LogicalPlanBuilder builder = new LogicalPlanBuilder(context.ids, rows.plan());
    List<Column> identity =
        List.of(
            builder.column(Literal.bigint(number), "input"),
            builder.column(
                CollectingAggregates.packed(
                    rows.identity().stream().map(SortKey::ascending).toList()),
                "position"));
    return new Identified(builder.build(), identity);
  }

  private Identified united(UnionAll union, List<LogicalPlan> inputs) {
    List<LogicalPlan> plans = new ArrayList<>();
    List<List<Column>> sources = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Identified input = packed(inputs.get(i), i);
      plans.add(input.plan());
      sources.add(
          Stream.concat(union.sources().get(i).stream(), input.identity().stream()).toList());
    }
    List<Column> identity =
        List.of(
            context.ids.fresh("input", DataType.BIGINT),
            context.ids.fresh("position", DataType.BYTEA));
    return new Identified(
        new LogicalPlan(new UnionAll(union(union.columns(), identity), sources), plans), identity);
  }

  private Identified unnested(Unnest unnest, Identified input) {
    Column ordinal =
        unnest.ordinal().orElseGet(() -> context.ids.fresh("ordinal", DataType.BIGINT));
    return new Identified(
        LogicalPlan.of(
            new Unnest(
                union(unnest.kept(), input.identity()),
                unnest.sources(),
                unnest.elements(),
                Optional.of(ordinal),
                unnest.keepsEmpty()),
            input.plan()),
        union(input.identity(), List.of(ordinal)));
  }

  private Identified numbered(Values values) {
    if (values.rows().size() <= 1) {
      return new Identified(LogicalPlan.of(values), List.of());
    }
    List<Column> number = List.of(context.ids.fresh("row_id", DataType.BIGINT));
    List<List<Value>> rows =
        IntStream.range(0, values.rows().size())
            .mapToObj(
                row ->
                    Stream.concat(values.rows().get(row).stream(), Stream.of(new Value.Whole(row)))
                        .toList())
            .toList();
    return new Identified(
        LogicalPlan.of(new Values(union(values.columns(), number), rows)), number);
  }

  /** Gives a shared subplan its identity, once for all its readers. */
  private List<Column> identifySubplan(MaterializedScan scan) {
    LogicalPlan before = context.shared.find(scan).orElseThrow();
    Identified rows = shortened(identify(before));
    List<Column> outputs = union(before.columns(), rows.identity());
    context.shared.widen(scan, LogicalPlan.of(Project.keeping(outputs), rows.plan()));
    return rows.identity();
  }

  /** A join of a subplan with itself doubles the identity, so a long one ends in a digest. */
  private Identified shortened(Identified rows) {
    List<Column> all = rows.identity();
    if (all.size() <= MOST_SHARED_COLUMNS) {
      return rows;
    }
    var builder = new LogicalPlanBuilder(context.ids, rows.plan());
    Column rest =
        builder.column(digest(all.subList(MOST_SHARED_COLUMNS, all.size())), "row_digest");
    return new Identified(
        builder.build(), union(all.subList(0, MOST_SHARED_COLUMNS), List.of(rest)));
  }

  private Identified shared(MaterializedScan scan) {
    List<Column> stored = context.shared.identityOf(scan, () -> identifySubplan(scan));
    List<Column> outputs = context.shared.find(scan).orElseThrow().columns();
    context.ids.budget().spendOnOperator(outputs.size());
    List<Column> columns = new ArrayList<>(scan.columns());
    List<Integer> positions = new ArrayList<>(scan.positions());
    List<Column> identity = new ArrayList<>();
    for (Column column : stored) {
      int position = outputs.indexOf(column);
      if (!positions.contains(position)) {
        positions.add(position);
        columns.add(context.ids.like(column));
      }
      identity.add(columns.get(positions.indexOf(position)));
    }
    return new Identified(
        LogicalPlan.of(new MaterializedScan(scan.outputId(), columns, positions)), identity);
  }

  /** Identical rows are numbered, and it cannot matter which of them gets which number. */
  private Identified byContents(LogicalPlan plan) {
    LogicalPlanBuilder rows = new LogicalPlanBuilder(context.ids, plan);
    List<Column> contents =
        plan.columns().stream()
            .map(
                column ->
                    column.type().equalValuesMayDiffer()
                        ? rows.column(TypeCoercion.to(column, DataType.TEXT))
                        : column)
            .toList();
    Column digest = rows.column(digest(contents), "row_digest");
    Column number = rows.column(WindowPlanner.rowNumber(rows, List.of(digest), List.of()));
    return new Identified(rows.build(), List.of(digest, number));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
