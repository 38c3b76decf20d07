package io.stowage.sql.lower;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.type.Direction;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.build.SetOperations;
import io.stowage.sql.calcite.Analysis;
import io.stowage.sql.calcite.Leaf;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Intersect;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/** Lowers one query. */
public final class Lowering {
  private final Analysis analysis;
  private final ColumnIds ids = new ColumnIds();
  private final Leaves leaves = new Leaves(ids, rel -> lower(rel, Context.TOP));
  private final Joins joins = new Joins(this, leaves, ids);

  /**
   * A query that lacks only its root.
   *
   * @param plan to which the root's columns may still be added
   * @param order the top-level ORDER BY
   */
  public record Lowered(
      SortedMap<Integer, LogicalPlan> shared,
      PlanBuilder plan,
      List<String> names,
      List<Term> fields,
      List<SortKey> order) {
    public Query rootedIn(LogicalOperator root) {
      return new Query(shared, plan.add(root).build());
    }
  }

  private Lowering(Analysis analysis) {
    this.analysis = analysis;
  }

  public static Lowered of(Analysis analysis) {
    Lowering lowering = new Lowering(analysis);
    Sort sort = analysis.rel() instanceof Sort top ? top : null;
    Relation relation =
        lowering.lower(sort == null ? analysis.rel() : sort.getInput(), Context.TOP);
    PlanBuilder plan = new PlanBuilder(lowering.ids, relation.plan());
    List<SortKey> order = sort == null ? List.of() : sortAndLimit(sort, plan, relation.fields());
    List<Term> fields = relation.fields().subList(0, analysis.names().size());
    return new Lowered(lowering.leaves.shared(), plan, analysis.names(), fields, order);
  }

  /** All the rows of a table. */
  public static Lowered of(Table table) {
    ColumnIds ids = new ColumnIds();
    Relation scan = Leaves.scan(table, ids);
    List<String> names = table.fields().stream().map(Field::name).toList();
    return new Lowered(
        new TreeMap<>(), new PlanBuilder(ids, scan.plan()), names, scan.fields(), List.of());
  }

  Relation lower(RelNode rel, Context context) {
    return switch (rel) {
      case Leaf leaf -> leaves.lower(leaf.origin());
      case LogicalJoin join -> joins.lower(join, context);
      case Correlate correlate -> joins.lower(correlate, context);
      case LogicalFilter filter -> filter(filter, context);
      case LogicalProject project -> {
        Relation input = input(rel, context);
        yield new Projections(
                new PlanBuilder(ids, input.plan()), context.expressions(rel, input.fields()))
            .lower(project);
      }
      case LogicalAggregate aggregate -> Aggregations.lower(aggregate, input(rel, context), ids);
      case Sort sort -> limit(sort, input(rel, context));
      case SetOp operation ->
          analysis
              .placeOf(operation)
              .blame(() -> setOperation(operation, context.withNothingKnown()));
      case LogicalValues values -> values(values);
      default -> throw new IllegalStateException("unexpected operator " + rel.getRelTypeName());
    };
  }

  static Direction direction(
      RelFieldCollation.Direction direction, RelFieldCollation.NullDirection nulls) {
    boolean unspecified = nulls == RelFieldCollation.NullDirection.UNSPECIFIED;
    return new Direction(
        direction.isDescending(),
        unspecified ? direction.isDescending() : nulls == RelFieldCollation.NullDirection.FIRST);
  }

  private Relation input(RelNode rel, Context context) {
    return lower(rel.getInput(0), context.withNothingKnown());
  }

  private Relation filter(LogicalFilter filter, Context context) {
    Relation input = lower(filter.getInput(), context.knowing(filter.getCondition()));
    List<Expr> conditions =
        context.expressions(filter, input.fields()).conjuncts(filter.getCondition());
    return new Relation(
        new PlanBuilder(ids, input.plan()).filter(conditions).build(), input.fields());
  }

  /** Below the top, an order matters only to a limit. */
  private Relation limit(Sort sort, Relation input) {
    PlanBuilder plan = new PlanBuilder(ids, input.plan());
    sortAndLimit(sort, plan, input.fields());
    return new Relation(plan.build(), input.fields());
  }

  private static List<SortKey> sortAndLimit(Sort sort, PlanBuilder plan, List<Term> fields) {
    Map<Column, SortKey> keys = new LinkedHashMap<>();
    for (RelFieldCollation key : sort.getCollation().getFieldCollations()) {
      Term field = fields.get(key.getFieldIndex());
      if (field.columns().findAny().isPresent()) {
        keys.computeIfAbsent(
            plan.column(Spans.sortable(field)),
            column -> new SortKey(column, direction(key.direction, key.nullDirection)));
      }
    }
    List<SortKey> order = List.copyOf(keys.values());
    if (sort.offset != null || sort.fetch != null) {
      plan.add(new Limit(order, count(sort.offset, 0), count(sort.fetch, Limit.ALL)));
    }
    return order;
  }

  private static long count(@Nullable RexNode literal, long fallback) {
    return literal == null ? fallback : RexLiteral.longValue(literal);
  }

  private Relation setOperation(SetOp operation, Context context) {
    SetOperations operations = new SetOperations(ids);
    if (operation instanceof Union) {
      return operations.union(
          branches(operation, operation.all).map(branch -> lower(branch, context)).toList(),
          operation.all);
    }
    return operation.getInputs().stream()
        .map(input -> lower(input, context))
        .reduce(
            (left, right) ->
                operations.compare(left, right, operation instanceof Intersect, operation.all))
        .orElseThrow();
  }

  /** Under a UNION that removes repeats, those below need not. */
  private static Stream<RelNode> branches(RelNode rel, boolean all) {
    return rel instanceof Union union && (union.all || !all)
        ? union.getInputs().stream().flatMap(input -> branches(input, all))
        : Stream.of(rel);
  }

  /** Calcite's own VALUES: the row under a SELECT without FROM. */
  private static Relation values(LogicalValues values) {
    return new Relation(
        PlanBuilder.oneRow(),
        values.getTuples().getFirst().stream().map(Expressions::literal).toList());
  }
}
