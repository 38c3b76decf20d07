package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.estimate.Estimator;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.FactDerivation;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.property.Matcher;
import io.stowage.optimizer.property.Offers;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The memo. It turns logical plans into groups, and derives each group's facts, estimate and
 * offered properties once.
 */
public final class Memo {
  private final Knowledge knowledge;
  private final CostModel costs;
  private final Map<Integer, Held> held = new HashMap<>();
  private final Map<Aggregate, Aggregate.States> states = new HashMap<>();
  private int nextColumnId;

  /** A memo that numbers the columns that it has to invent from {@code firstFreeColumnId}. */
  public Memo(Knowledge knowledge, CostModel costs, int firstFreeColumnId) {
    this.knowledge = knowledge;
    this.costs = costs;
    this.nextColumnId = firstFreeColumnId;
  }

  public Knowledge knowledge() {
    return knowledge;
  }

  public CostModel costs() {
    return costs;
  }

  public void hold(int id, Held output) {
    held.put(id, output);
  }

  public Held held(HeldScan scan) {
    return Objects.requireNonNull(
        held.get(scan.held()), () -> "the memo has no materialized output " + scan.held());
  }

  /** The group of a plan whose joins stay as they are. */
  public Group addAsWritten(LogicalPlan plan) {
    return group(
        new Expression(plan.operator(), plan.inputs().stream().map(this::addAsWritten).toList()));
  }

  /** The group of a plan whose inner joins may be reordered. */
  public Group addReordering(LogicalPlan plan) {
    if (JoinGraph.isInnerJoin(plan)) {
      return new JoinGroups(JoinGraph.of(plan, this::addReordering), this).whole();
    }
    return group(
        new Expression(plan.operator(), plan.inputs().stream().map(this::addReordering).toList()));
  }

  /** The final aggregate that merges the states of a partial one. */
  public Aggregate finishing(Aggregate aggregate) {
    Aggregate.States columns =
        states.computeIfAbsent(
            aggregate,
            _ ->
                new Aggregate.States(
                    new Column(nextColumnId++, "is_state", DataType.BOOLEAN),
                    aggregate.calls().stream()
                        .map(
                            call ->
                                new Column(
                                    nextColumnId++,
                                    call.output().name() + "_state",
                                    call.stateType()))
                        .toList()));
    return new Aggregate(aggregate.keys(), aggregate.calls(), Optional.of(columns));
  }

  private Group group(Expression only) {
    List<Column> columns =
        only.operator().columns(only.inputs().stream().map(Group::columns).toList());
    double floor = only.inputs().stream().mapToDouble(Group::floor).sum();
    if (only.operator() instanceof Scan scan) {
      costs.observe(knowledge.tables().get(scan.table()));
      floor = Work.scan(Estimator.table(scan, knowledge.statisticsOf(scan)));
    }
    return group(only, Collections.emptyIterator(), columns, estimate(only, columns), floor);
  }

  Group group(
      Expression first,
      Iterator<Expression> others,
      List<Column> columns,
      Estimate estimate,
      double floor) {
    Matcher matcher = new Matcher(facts(first, columns), ColumnSet.of(columns));
    return new Group(
        first, others, columns, matcher, estimate, offers(first, estimate).tidied(matcher), floor);
  }

  private Facts facts(Expression expression, List<Column> columns) {
    List<Facts> inputs = expression.inputs().stream().map(Group::facts).toList();
    return switch (expression.operator()) {
      case Scan scan -> FactDerivation.scan(scan, knowledge.uniqueKeysOf(scan));
      case HeldScan scan -> FactDerivation.held(scan, held(scan).columns(), held(scan).facts());
      case Values values -> FactDerivation.values(values);
      case Filter filter -> FactDerivation.filter(filter.condition(), inputs.getFirst());
      case Project project -> FactDerivation.project(project, inputs.getFirst());
      case Join join -> FactDerivation.join(join, inputs.getFirst(), inputs.getLast());
      case Aggregate aggregate -> FactDerivation.aggregate(aggregate, inputs.getFirst());
      case Window window -> FactDerivation.window(window, inputs.getFirst());
      case Limit limit -> FactDerivation.limit(limit, inputs.getFirst());
      case Result _, Write _ -> inputs.getFirst();
      // A literal that differs by branch or by variant is not a constant of the whole.
      case Series _, Expand _, UnionAll _ -> Facts.none(columns);
    };
  }

  private Estimate estimate(Expression expression, List<Column> columns) {
    List<Estimate> inputs = expression.inputs().stream().map(Group::estimate).toList();
    return switch (expression.operator()) {
      case Scan scan ->
          Estimator.filter(
                  scan.filter(), columns, Estimator.table(scan, knowledge.statisticsOf(scan)))
              .asSource();
      case HeldScan scan -> Estimator.held(scan, held(scan).columns(), held(scan).estimate());
      case Values values -> Estimator.distinctRows(values.rows().size(), columns);
      case Series series -> Estimator.distinctRows(series.count(), columns);
      case Filter filter -> Estimator.filter(filter.condition(), columns, inputs.getFirst());
      case Project project -> Estimator.project(project, inputs.getFirst());
      case Expand expand -> Estimator.expand(expand, inputs.getFirst());
      case Join join -> Estimator.join(join, inputs.getFirst(), inputs.getLast());
      case Aggregate aggregate ->
          Estimator.aggregate(
              aggregate, GroupCount.of(expression.input(), aggregate.keys()), inputs.getFirst());
      case Limit limit -> Estimator.limit(limit, columns, inputs.getFirst());
      case UnionAll union -> Estimator.union(union, inputs);
      case Window window ->
          Estimator.window(
              window, columns, GroupCount.of(expression.input(), window.keys()), inputs.getFirst());
      case Result _, Write _ -> Estimator.extended(columns, inputs.getFirst());
    };
  }

  private Offers offers(Expression expression, Estimate estimate) {
    List<Group> inputs = expression.inputs();
    return switch (expression.operator()) {
      case Scan scan -> knowledge.offersOf(scan);
      case HeldScan scan ->
          held(scan)
              .offers()
              .tidied(held(scan).matcher())
              .renamed(source -> held(scan).readAs(source, scan));
      case Values _ -> Offers.SINGLE;
      case Series series -> new Offers(List.of(), List.of(series.order()), false, false);
      case Filter _, Project _ -> expression.input().offers();
      case Expand expand -> OfferDerivation.expand(expand, expression.input());
      case Join join -> OfferDerivation.join(join, inputs.getFirst(), inputs.getLast(), costs);
      case Aggregate aggregate ->
          OfferDerivation.aggregate(aggregate, expression.input(), estimate, costs);
      case Window window -> OfferDerivation.window(window, expression.input(), costs);
      case Limit limit -> new Offers(List.of(), List.of(limit.order()), true, false);
      case UnionAll union -> OfferDerivation.union(union, inputs);
      case Result _, Write _ -> Offers.NONE;
    };
  }
}
