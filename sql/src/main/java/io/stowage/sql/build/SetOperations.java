package io.stowage.sql.build;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Logic;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Plans UNION, INTERSECT and EXCEPT as a UNION ALL followed by one aggregation or window, so that
 * each costs a single exchange.
 */
public record SetOperations(ColumnIds ids) {
  public Relation union(List<Relation> inputs, boolean all) {
    LogicalPlan plan = unionAll(inputs);
    return Relation.of(all ? plan : LogicalPlan.of(Aggregate.of(plan.columns(), List.of()), plan));
  }

  /** Plans INTERSECT if {@code wanted} is true, and otherwise EXCEPT. */
  public Relation compare(Relation left, Relation right, boolean wanted, boolean all) {
    LogicalPlan tagged =
        unionAll(List.of(tagged(left, Literal.FALSE), tagged(right, Literal.TRUE)));
    List<Column> keys = tagged.columns().subList(0, left.fields().size());
    Column isRight = tagged.columns().getLast();
    PlanBuilder plan = new PlanBuilder(ids, tagged);
    List<Expr> conditions =
        all ? pairOff(plan, keys, isRight, wanted) : group(plan, keys, isRight, wanted);
    return plan.filter(conditions).select(keys.stream().map(Term::of).toList());
  }

  private static List<Expr> group(
      PlanBuilder plan, List<Column> keys, Column isRight, boolean wanted) {
    Grouping grouping = new Grouping(plan, List.copyOf(keys));
    Expr onRight = grouping.accumulator().max(isRight);
    List<Expr> conditions =
        wanted
            ? List.of(onRight, Logic.not(grouping.accumulator().min(isRight)))
            : List.of(Logic.not(onRight));
    grouping.finish();
    return conditions;
  }

  /**
   * For INTERSECT ALL and EXCEPT ALL. The n-th copy of a left row has a match if the right side has
   * at least n copies.
   */
  private List<Expr> pairOff(PlanBuilder plan, List<Column> keys, Column isRight, boolean wanted) {
    Column number = ids.fresh("row_number", DataType.BIGINT);
    Column partners = ids.fresh("partners", DataType.BIGINT);
    List<WindowCall> calls =
        List.of(
            new WindowCall.Ranking(number, WindowCall.Ranking.Kind.ROW_NUMBER),
            new WindowCall.Framed(
                new AggregateCall(
                    partners, AggregateFunction.COUNT, Optional.empty(), Optional.of(isRight)),
                Frame.WHOLE));
    plan.add(new Window(keys, List.of(SortKey.ascending(isRight)), calls, Optional.empty()));
    ScalarFunction test = wanted ? ScalarFunction.LESS_OR_EQUAL : ScalarFunction.GREATER;
    return List.of(Logic.not(isRight), Call.predicate(test, number, partners));
  }

  private static Relation tagged(Relation side, Literal tag) {
    return new Relation(
        side.plan(), Stream.concat(side.fields().stream(), Stream.of(Term.of(tag))).toList());
  }

  private LogicalPlan unionAll(List<Relation> inputs) {
    List<PlanBuilder> plans =
        inputs.stream().map(input -> new PlanBuilder(ids, input.plan())).toList();
    List<List<Column>> sources = inputs.stream().<List<Column>>map(_ -> new ArrayList<>()).toList();
    for (int field = 0; field < inputs.getFirst().fields().size(); field++) {
      int position = field;
      List<Expr> values =
          Casts.unify(inputs.stream().map(input -> input.fields().get(position)).toList());
      for (int i = 0; i < inputs.size(); i++) {
        sources.get(i).add(plans.get(i).column(values.get(i)));
      }
    }
    UnionAll union =
        new UnionAll(
            sources.getFirst().stream().map(ids::like).toList(),
            sources.stream().map(List::copyOf).toList());
    return new LogicalPlan(union, plans.stream().map(PlanBuilder::build).toList());
  }
}
