package io.stowage.sql.planbuilder;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.sql.typing.AggregateFunctionResolver.Accumulator;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import io.stowage.sql.typing.TypeDetail;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans UNION, INTERSECT and EXCEPT as a UNION ALL followed by one aggregation or window, so that
 * each costs a single exchange.
 */
public record SetOperationPlanner(ColumnIdAllocator ids) {
  public RelationPlan union(List<RelationPlan> inputs, boolean all) {
    if (!all) {
      return distinct(inputs, inputs.getFirst().fields().size());
    }
    LogicalPlan united = unionAll(inputs);
    return new RelationPlan(
        united, fields(united.columns(), inputs.stream().map(RelationPlan::fields).toList()));
  }

  /**
   * A UNION that compares only the first {@code width} fields, and keeps the least of any other.
   */
  public RelationPlan distinct(List<RelationPlan> inputs, int width) {
    RelationPlan all = union(inputs, true);
    LogicalPlanBuilder plan = new LogicalPlanBuilder(ids, all.plan());
    GroupByPlanner grouping =
        new GroupByPlanner(plan, List.copyOf(keys(plan, all.fields().subList(0, width))));
    List<BoundExpression> kept = ofAnyRow(all.fields(), width, grouping.accumulator());
    return new RelationPlan(grouping.finish().build(), kept);
  }

  /**
   * An EXCEPT that compares only the first {@code width} fields, and keeps the least of any other.
   */
  public RelationPlan except(RelationPlan left, RelationPlan right, int width) {
    return intersectOrExcept(left, right, false, false, width);
  }

  /** Plans INTERSECT if {@code wanted} is true, and otherwise EXCEPT. */
  public RelationPlan intersectOrExcept(
      RelationPlan left, RelationPlan right, boolean wanted, boolean all) {
    return intersectOrExcept(left, right, wanted, all, left.fields().size());
  }

  private RelationPlan intersectOrExcept(
      RelationPlan left, RelationPlan right, boolean wanted, boolean all, int width) {
    LogicalPlan tagged =
        unionAll(List.of(tagged(left, Literal.FALSE), tagged(right, Literal.TRUE)));
    List<BoundExpression> fields =
        fields(
            tagged.columns().subList(0, left.fields().size()),
            List.of(left.fields(), right.fields()));
    Column isRight = tagged.columns().getLast();
    LogicalPlanBuilder plan = new LogicalPlanBuilder(ids, tagged);
    List<Column> keys = keys(plan, fields.subList(0, width));
    if (all) {
      return plan.filter(matchDuplicates(plan, keys, isRight, wanted)).select(fields);
    }
    GroupByPlanner grouping = new GroupByPlanner(plan, List.copyOf(keys));
    Accumulator ofLeft =
        grouping.accumulator(false, Optional.of(ConditionalFunctionResolver.not(isRight)));
    // The key of a group that has rows of both sides may have the right one's digits.
    List<BoundExpression> kept =
        ofAnyRow(fields, width, ofLeft).stream()
            .map(
                field ->
                    wanted && fields.contains(field) && field.value().type().equalValuesMayDiffer()
                        ? field.map(ofLeft::min)
                        : field)
            .toList();
    return plan.filter(group(grouping, isRight, wanted)).select(kept);
  }

  private static List<Column> keys(LogicalPlanBuilder plan, List<BoundExpression> fields) {
    return fields.stream().map(ComparisonKeys::groupable).map(plan::column).toList();
  }

  private static List<BoundExpression> ofAnyRow(
      List<BoundExpression> fields, int width, Accumulator rows) {
    List<BoundExpression> kept = new ArrayList<>();
    for (BoundExpression field : fields) {
      kept.add(
          kept.size() >= width || ComparisonKeys.isNeeded(field) ? field.map(rows::min) : field);
    }
    return kept;
  }

  /** The columns in which these lists of terms come together. */
  static List<BoundExpression> fields(List<Column> columns, List<List<BoundExpression>> inputs) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            i ->
                BoundExpression.of(columns.get(i))
                    .with(
                        TypeDetail.common(
                            inputs.stream().map(input -> input.get(i)).toList(),
                            columns.get(i).type())))
        .toList();
  }

  private static List<Expr> group(GroupByPlanner grouping, Column isRight, boolean wanted) {
    Expr onRight = grouping.accumulator().max(isRight);
    List<Expr> conditions =
        wanted
            ? List.of(onRight, ConditionalFunctionResolver.not(grouping.accumulator().min(isRight)))
            : List.of(ConditionalFunctionResolver.not(onRight));
    grouping.finish();
    return conditions;
  }

  /**
   * For INTERSECT ALL and EXCEPT ALL. The n-th copy of a left row has a match if the right side has
   * at least n copies.
   */
  private List<Expr> matchDuplicates(
      LogicalPlanBuilder plan, List<Column> keys, Column isRight, boolean wanted) {
    Column number = ids.fresh("row_number", DataType.BIGINT);
    Column partners = ids.fresh("partners", DataType.BIGINT);
    List<WindowCall> calls =
        List.of(
            new WindowCall.Ranking(number, WindowCall.Ranking.Kind.ROW_NUMBER),
            new WindowCall.FramedAggregate(
                new AggregateCall(
                    partners, AggregateFunction.COUNT, Optional.empty(), Optional.of(isRight)),
                WindowFrame.WHOLE));
    plan.add(new Window(keys, List.of(SortKey.ascending(isRight)), calls, Optional.empty()));
    ScalarFunction test = wanted ? ScalarFunction.LESS_OR_EQUAL : ScalarFunction.GREATER;
    return List.of(
        ConditionalFunctionResolver.not(isRight), FunctionCall.predicate(test, number, partners));
  }

  private static RelationPlan tagged(RelationPlan side, Literal tag) {
    return new RelationPlan(
        side.plan(),
        Stream.concat(side.fields().stream(), Stream.of(BoundExpression.of(tag))).toList());
  }

  private LogicalPlan unionAll(List<RelationPlan> inputs) {
    List<LogicalPlanBuilder> plans =
        inputs.stream().map(input -> new LogicalPlanBuilder(ids, input.plan())).toList();
    List<List<Column>> sources = inputs.stream().<List<Column>>map(_ -> new ArrayList<>()).toList();
    for (int field = 0; field < inputs.getFirst().fields().size(); field++) {
      int position = field;
      List<Expr> values =
          TypeCoercion.unify(inputs.stream().map(input -> input.fields().get(position)).toList());
      for (int i = 0; i < inputs.size(); i++) {
        sources.get(i).add(plans.get(i).column(values.get(i)));
      }
    }
    UnionAll union =
        new UnionAll(
            sources.getFirst().stream().map(ids::like).toList(),
            sources.stream().map(List::copyOf).toList());
    return new LogicalPlan(union, plans.stream().map(LogicalPlanBuilder::build).toList());
  }
}
