package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.estimate.CardinalityEstimator;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFactDerivation;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.property.PropertyMatcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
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
  private final PlannerTableView tableView;
  private final CostModel costs;
  private final Map<Integer, MaterializedSubplan> materialized = new HashMap<>();
  private final Map<Aggregate, Aggregate.PartialStates> states = new HashMap<>();
  private final SecondLayoutReads secondLayoutReads = new SecondLayoutReads(this);
  private final StoredJoinReads storedJoinReads = new StoredJoinReads(this);
  private final IdentityHashMap<LogicalPlan, MemoGroup> groupsByPlan = new IdentityHashMap<>();
  private final Map<MemoGroup, LogicalPlan> plansByGroup = new HashMap<>();
  private final MemoFingerprint fingerprint = new MemoFingerprint();
  private int nextColumnId;

  /** A memo that numbers the columns that it has to invent from {@code firstFreeColumnId}. */
  public Memo(PlannerTableView tableView, CostModel costs, int firstFreeColumnId) {
    this.tableView = tableView;
    this.costs = costs;
    this.nextColumnId = firstFreeColumnId;
  }

  public PlannerTableView tableView() {
    return tableView;
  }

  public CostModel costs() {
    return costs;
  }

  /** Of all that has been added so far. */
  public MemoFingerprint fingerprint() {
    return fingerprint;
  }

  public SecondLayoutReads secondLayoutReads() {
    return secondLayoutReads;
  }

  public StoredJoinReads storedJoinReads() {
    return storedJoinReads;
  }

  public void registerMaterialized(int id, MaterializedSubplan output) {
    materialized.put(id, output);
    if (output instanceof MaterializedSubplan.Planned planned) {
      fingerprint.add(
          planned.plan().operator().getClass(),
          planned.plan().operator() instanceof SpreadWindow window ? window.step().name() : "",
          planned.plan().distribution() instanceof Distribution.Partitioned spread
              && spread.nullsTogether());
    }
  }

  public MaterializedSubplan materialized(MaterializedScan scan) {
    return Objects.requireNonNull(
        materialized.get(scan.outputId()),
        () -> "the memo has no materialized output " + scan.outputId());
  }

  /** The physical plan of a materialized output, if it has one. */
  public Optional<PhysicalPlan> plannedOutput(int id) {
    return materialized.get(id) instanceof MaterializedSubplan.Planned planned
        ? Optional.of(planned.plan())
        : Optional.empty();
  }

  /** The group of a plan whose joins stay as they are. */
  public MemoGroup addAsWritten(LogicalPlan plan) {
    return group(
        new MemoExpression(
            withEitherKeys(plan.operator()),
            plan.inputs().stream().map(this::addAsWritten).toList()));
  }

  /** The group of a plan whose inner joins may be reordered. */
  public MemoGroup addReordering(LogicalPlan plan) {
    MemoGroup group = groupsByPlan.get(plan);
    if (group == null) {
      group = newReorderingGroup(plan);
      groupsByPlan.put(plan, group);
    }
    return group;
  }

  /** Whether this very node has a group already, which {@link #addReordering} would return. */
  public boolean contains(LogicalPlan plan) {
    return groupsByPlan.containsKey(plan);
  }

  /**
   * The plan made of the first, and most promising, expression of a group and of those below it.
   */
  public LogicalPlan planOf(MemoGroup group) {
    LogicalPlan plan = plansByGroup.get(group);
    if (plan == null) {
      MemoExpression first = group.expressions(1).getFirst();
      plan = new LogicalPlan(first.operator(), first.inputs().stream().map(this::planOf).toList());
      plansByGroup.put(group, plan);
      groupsByPlan.put(plan, group);
    }
    return plan;
  }

  public Column newColumn(String name, DataType type) {
    return new Column(nextColumnId++, name, type);
  }

  private MemoGroup newReorderingGroup(LogicalPlan plan) {
    if (plan.isInnerJoin()) {
      MemoGroup whole =
          new JoinGroupBuilder(JoinGraph.of(plan, this::addReordering, fingerprint), this).whole();
      fingerprint.addGroup(whole);
      return whole;
    }
    return group(
        new MemoExpression(
            withEitherKeys(plan.operator()),
            plan.inputs().stream().map(this::addReordering).toList()));
  }

  /** The final aggregate that merges the states of a partial one. */
  public Aggregate finishing(Aggregate aggregate) {
    Aggregate.PartialStates columns =
        states.computeIfAbsent(
            aggregate,
            _ ->
                new Aggregate.PartialStates(
                    newColumn("is_state", DataType.BOOLEAN),
                    aggregate.calls().stream()
                        .map(call -> newColumn(call.output().name() + "_state", call.stateType()))
                        .toList()));
    return new Aggregate(aggregate.keys(), aggregate.calls(), Optional.of(columns));
  }

  /** A FULL join gets a name for the value of each pair of keys, in which to state its layout. */
  private LogicalOperator withEitherKeys(LogicalOperator operator) {
    if (!(operator instanceof Join join) || join.kind() != JoinKind.FULL) {
      return operator;
    }
    List<Join.Key> keys = new ArrayList<>();
    for (Join.Key key : join.keys()) {
      Column either =
          key.either()
              .orElseGet(
                  () -> newColumn("either_" + key.left().name(), key.left().type().keyType()));
      keys.add(new Join.Key(key.left(), key.right(), key.nullSafe(), Optional.of(either)));
    }
    return join.withKeys(keys);
  }

  MemoGroup group(MemoExpression only) {
    List<Column> columns =
        only.operator().columns(only.inputs().stream().map(MemoGroup::columns).toList());
    double lowerBound = only.inputs().stream().mapToDouble(MemoGroup::lowerBound).sum();
    if (only.operator() instanceof Scan scan) {
      costs.observe(tableView.tables().get(scan.table()));
      fingerprint.add(
          tableView.layoutOf(scan),
          tableView.uniqueKeysOf(scan),
          tableView.filesOf(scan),
          tableView.isExternal(scan),
          costs.observed());
      lowerBound =
          secondLayoutReads.ofScan(scan).stream()
              .mapToDouble(SecondLayoutReads.Read::lowerBound)
              .reduce(tableView.readCostOf(scan), Math::min);
    }
    MemoGroup group =
        group(
            only,
            Collections.emptyIterator(),
            columns,
            estimate(only, columns).rounded(),
            lowerBound);
    fingerprint.addOperator(only.operator());
    fingerprint.addGroup(group);
    return group;
  }

  MemoGroup group(
      MemoExpression first,
      Iterator<MemoExpression> others,
      List<Column> columns,
      OutputEstimate estimate,
      double lowerBound) {
    PropertyMatcher matcher = new PropertyMatcher(facts(first, columns), ColumnSet.of(columns));
    return new MemoGroup(
        first,
        others,
        columns,
        matcher,
        estimate,
        offers(first, estimate).normalized(matcher),
        lowerBound);
  }

  private LogicalFacts facts(MemoExpression expression, List<Column> columns) {
    List<LogicalFacts> inputs = expression.inputs().stream().map(MemoGroup::facts).toList();
    return switch (expression.operator()) {
      case Scan scan -> LogicalFactDerivation.scan(scan, tableView.uniqueKeysOf(scan));
      case MaterializedScan scan ->
          LogicalFactDerivation.materialized(
              scan, materialized(scan).columns(), materialized(scan).facts());
      case Values values -> LogicalFactDerivation.values(values);
      case Filter filter -> LogicalFactDerivation.filter(filter.condition(), inputs.getFirst());
      case Project project -> LogicalFactDerivation.project(project, inputs.getFirst());
      case Join join -> LogicalFactDerivation.join(join, inputs.getFirst(), inputs.getLast());
      case Aggregate aggregate -> LogicalFactDerivation.aggregate(aggregate, inputs.getFirst());
      case Window window -> LogicalFactDerivation.window(window, inputs.getFirst());
      case Unnest unnest -> LogicalFactDerivation.unnest(unnest, inputs.getFirst());
      case Limit limit -> LogicalFactDerivation.limit(limit, inputs.getFirst());
      case ResultSink _, LogicalWrite _ -> inputs.getFirst();
      case UnionAll _ when SecondLayoutReads.isChosenRead(expression) -> inputs.getFirst();
      // A literal that differs by branch or by variant is not a constant of the whole.
      case GenerateSeries _, RecursiveRows _, Expand _, UnionAll _ -> LogicalFacts.none(columns);
    };
  }

  private OutputEstimate estimate(MemoExpression expression, List<Column> columns) {
    List<OutputEstimate> inputs = expression.inputs().stream().map(MemoGroup::estimate).toList();
    return switch (expression.operator()) {
      case Scan scan ->
          CardinalityEstimator.filter(scan.filter(), columns, tableView.storedRowsOf(scan))
              .rounded()
              .asSource();
      case MaterializedScan scan ->
          CardinalityEstimator.materialized(
              scan, materialized(scan).columns(), materialized(scan).estimate());
      case Values values -> CardinalityEstimator.distinctRows(values.rows().size(), columns);
      case GenerateSeries series -> CardinalityEstimator.distinctRows(series.count(), columns);
      case Filter filter ->
          CardinalityEstimator.filter(filter.condition(), columns, inputs.getFirst());
      case Project project -> CardinalityEstimator.project(project, inputs.getFirst());
      case RecursiveRows _ ->
          CardinalityEstimator.distinctRows(CardinalityEstimator.ROWS_OF_RECURSION, columns);
      case Unnest unnest -> CardinalityEstimator.unnest(unnest, inputs.getFirst());
      case Expand expand -> CardinalityEstimator.expand(expand, inputs.getFirst());
      case Join join -> CardinalityEstimator.join(join, inputs.getFirst(), inputs.getLast());
      case Aggregate aggregate ->
          CardinalityEstimator.aggregate(
              aggregate,
              GroupCountEstimator.of(expression.input(), aggregate.keys()),
              inputs.getFirst());
      case Limit limit -> CardinalityEstimator.limit(limit, columns, inputs.getFirst());
      case UnionAll union -> CardinalityEstimator.union(union, inputs);
      case Window window ->
          CardinalityEstimator.window(
              window,
              columns,
              GroupCountEstimator.of(expression.input(), window.keys()),
              inputs.getFirst());
      case ResultSink _, LogicalWrite _ ->
          CardinalityEstimator.extended(columns, inputs.getFirst());
    };
  }

  private OfferedProperties offers(MemoExpression expression, OutputEstimate estimate) {
    List<MemoGroup> inputs = expression.inputs();
    return switch (expression.operator()) {
      case Scan scan ->
          secondLayoutReads.ofScan(scan).stream()
              .map(read -> read.parts().getFirst().offers())
              .reduce(tableView.offersOf(scan), OfferedProperties::plus);
      case MaterializedScan scan ->
          materialized(scan)
              .offers()
              .normalized(materialized(scan).matcher())
              .renamed(source -> materialized(scan).readAs(source, scan));
      case Values _ -> OfferedProperties.SINGLE;
      case RecursiveRows _ -> new OfferedProperties(List.of(), List.of(), false, false);
      case GenerateSeries series ->
          new OfferedProperties(List.of(), List.of(series.order()), false, false);
      case Filter _, Project _, Unnest _ -> expression.input().offers();
      case Expand expand -> OfferedPropertyDerivation.expand(expand, expression.input());
      case Join join ->
          storedJoinReads.of(expression).stream()
              .map(MemoGroup::offers)
              .reduce(
                  OfferedPropertyDerivation.join(join, inputs.getFirst(), inputs.getLast(), costs),
                  OfferedProperties::plus);
      case Aggregate aggregate ->
          OfferedPropertyDerivation.aggregate(aggregate, expression.input(), estimate, costs);
      case Window window -> OfferedPropertyDerivation.window(window, expression.input(), costs);
      case Limit limit -> new OfferedProperties(List.of(), List.of(limit.order()), true, false);
      case UnionAll union -> OfferedPropertyDerivation.union(union, inputs);
      case ResultSink _, LogicalWrite _ -> OfferedProperties.NONE;
    };
  }
}
