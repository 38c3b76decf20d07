package io.stowage.optimizer.advice;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.optimizer.memo.JoinOfTables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds, for each repartitioning or gathering exchange of a plan, the second layout that would
 * remove it.
 *
 * <p>It follows the exchange's keys down through the operators that work on rows wherever they are,
 * until it reaches a scan. For {@code Sort [barcode, at]} over {@code Repartition hash(barcode)}
 * over {@code Scan parcels [barcode, at, weight]}, it proposes those three columns of {@code
 * parcels}, partitioned by barcode and sorted by barcode and time. If it reaches a join of two
 * tables first, it proposes to store that join. There is no proposal if an aggregate of the query
 * stands in between, since that relies on the table's own layout.
 *
 * <p>It accepts a plan before or after it has run.
 */
public final class SecondLayoutCandidateFinder {
  /** Keys with fewer distinct values than this for each partition would fill them unevenly. */
  private static final int FEWEST_VALUES_PER_PARTITION = 4;

  /** Gathered rows are judged as if they had been spread over this many partitions. */
  private static final int GATHERED_AS_PARTITIONS = 64;

  private final JobPlan plan;
  private final TableLookup tables;
  private final StorableJoins storableJoins;
  private final Set<Column> columnsOfQuery;
  private final PlanWalk<SubplanTarget, Map<LayoutProposal, Double>> sharesInSubplans =
      PlanWalk.byKey();
  private final List<SecondLayoutCandidate> found = new ArrayList<>();

  private record SubplanTarget(
      int outputId, List<Column> keys, List<SortKey> order, Need need, PhysicalOperator exchange) {}

  /** What the operator above an exchange needs of its rows. */
  private enum Need {
    /** Equal keys in one task. A hash of only some of the keys would do as well. */
    CLUSTERING,
    /** A hash of exactly these keys, as for a declared layout. */
    EXACT_HASH,
    /** Ranges that follow one another, as for an ORDER BY. */
    GLOBAL_ORDER
  }

  /** What an exchange establishes, in the columns of some operator below it. */
  private record Target(
      PhysicalPlan exchange, List<Column> keys, List<SortKey> order, Need need, double share) {
    /** The same target further down. Keys that have no source there are dropped. */
    Optional<Target> through(Function<Column, Optional<Column>> source, double shareOfInput) {
      List<Column> kept = keys.stream().flatMap(key -> source.apply(key).stream()).toList();
      List<SortKey> prefix =
          order.stream()
              .takeWhile(key -> source.apply(key.column()).isPresent())
              .map(key -> new SortKey(source.apply(key.column()).orElseThrow(), key.direction()))
              .toList();
      return kept.isEmpty() || (need != Need.CLUSTERING && kept.size() < keys.size())
          ? Optional.empty()
          : Optional.of(new Target(exchange, kept, prefix, need, share * shareOfInput));
    }
  }

  private SecondLayoutCandidateFinder(
      JobPlan plan, Optional<LogicalQuery> query, TableLookup tables) {
    this.plan = plan;
    this.tables = tables;
    storableJoins =
        new StorableJoins(
            query.stream()
                .flatMap(it -> Stream.concat(it.shared().values().stream(), Stream.of(it.root())))
                .toList(),
            tables);
    columnsOfQuery =
        query.stream()
            .flatMap(LogicalQuery::nodes)
            .flatMap(node -> node.columns().stream())
            .collect(Collectors.toSet());
  }

  /**
   * The candidates for a plan.
   *
   * @param query what the plan was made from. Without it, no stored joins are proposed.
   */
  public static List<SecondLayoutCandidate> of(
      JobPlan plan, Optional<LogicalQuery> query, TableLookup tables) {
    SecondLayoutCandidateFinder candidates = new SecondLayoutCandidateFinder(plan, query, tables);
    plan.nodes()
        .filter(node -> NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator()))
        .forEach(candidates::findExchanges);
    return List.copyOf(candidates.found);
  }

  private void findExchanges(PhysicalPlan consumer) {
    for (int input = 0; input < consumer.inputs().size(); input++) {
      findExchanges(
          consumer.inputs().get(input),
          keysOf(consumer.operator(), input),
          List.of(),
          needOf(consumer.operator()));
    }
  }

  private static Need needOf(PhysicalOperator operator) {
    if (operator instanceof TableWrite sink) {
      return sink.write().partitioning().isPresent() ? Need.EXACT_HASH : Need.GLOBAL_ORDER;
    }
    return operator instanceof ResultSink ? Need.GLOBAL_ORDER : Need.CLUSTERING;
  }

  /** The columns whose equal values an operator needs in one task. */
  private static List<Column> keysOf(PhysicalOperator operator, int input) {
    if (operator instanceof PhysicalJoin joining) {
      return joining.join().keysOn(input == 0 ? JoinSide.LEFT : JoinSide.RIGHT);
    }
    if (operator instanceof HashAggregate hash) {
      return hash.aggregate().keys();
    }
    if (operator instanceof StreamAggregate stream) {
      return stream.aggregate().keys();
    }
    return operator instanceof Window window ? window.keys() : List.of();
  }

  /**
   * Looks for exchanges below the sorts and unions that prepare an operator's input. A small input
   * is gathered instead of repartitioned, and then the operator's own keys say what it needed.
   */
  private void findExchanges(
      PhysicalPlan node, List<Column> operatorKeys, List<SortKey> above, Need need) {
    List<SortKey> order = above.isEmpty() ? node.delivered().order() : above;
    if (node.operator() instanceof Exchange(ExchangeKind kind)) {
      if (need == Need.GLOBAL_ORDER) {
        descendIntoColumnsOf(
            node.input(),
            new Target(node, order.stream().map(SortKey::column).toList(), order, need, 1));
      } else if (kind instanceof ExchangeKind.Repartition repartition
          && repartition.scheme().routing() instanceof Routing.Hash) {
        List<Column> keys = repartition.keys().stream().flatMap(Expr::columns).toList();
        if (need == Need.CLUSTERING || keys.size() == repartition.keys().size()) {
          descend(node.input(), new Target(node, keys, order, need, 1));
        }
      } else if (kind instanceof ExchangeKind.Gather) {
        descendIntoColumnsOf(node.input(), new Target(node, operatorKeys, order, need, 1));
      }
    } else if (node.operator() instanceof UnionAll) {
      node.inputs().forEach(input -> findExchanges(input, operatorKeys, List.of(), need));
    } else if (node.operator() instanceof Sort
        || NaiveShuffleMeteringPoints.shrinks(node.operator())) {
      findExchanges(node.input(), operatorKeys, order, need);
    }
  }

  private void descend(PhysicalPlan node, Target target) {
    switch (node.operator()) {
      case TableScan table -> propose(table.scan(), node.estimate().rows(), target);
      case MaterializedScan scan -> {
        PhysicalPlan output = plan.materialized(scan.outputId());
        List<Column> sources = scan.positions().stream().map(output.columns()::get).toList();
        target
            .through(column -> sourceOf(column, scan.columns(), sources), 1)
            .ifPresent(below -> descendIntoSubplan(scan.outputId(), below));
      }
      case Project project -> {
        List<Expr> values = project.assignments().stream().map(Project.Assignment::value).toList();
        descend(node.input(), target, column -> sourceOf(column, node.columns(), values), 1);
      }
      case UnionAll union -> descendIntoInputs(node, union, target);
      case PhysicalJoin joining -> {
        List<PhysicalPlan> spread = spreadInputsOf(node);
        if (spread.size() == 1) {
          descendIntoColumnsOf(spread.getFirst(), target);
        } else if (joining.join().kind() == JoinKind.INNER
            && node.inputs().stream().allMatch(this::hasOneSource)) {
          storableJoins
              .find(joining.join().keys())
              .ifPresent(join -> propose(join, node.estimate().rows(), target));
        }
      }
      case HashAggregate hash when isEager(hash.aggregate()) ->
          descendIntoColumnsOf(node.input(), target);
      case StreamAggregate stream when isEager(stream.aggregate()) ->
          descendIntoColumnsOf(node.input(), target);
      case Filter _, Expand _, Unnest _, Sort _, PartialAggregate _, Fold _, TopNPerGroup _ ->
          descendIntoColumnsOf(node.input(), target);
      case Exchange _,
          HashAggregate _,
          StreamAggregate _,
          Window _,
          SpreadWindow _,
          Limit _,
          TopN _,
          PartialLimit _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          ResultSink _,
          TableWrite _,
          DeletionVectorWrite _ -> {}
    }
  }

  private void descendIntoSubplan(int id, Target target) {
    var whole = new Target(target.exchange(), target.keys(), target.order(), target.need(), 1);
    sharesInSubplans
        .visit(
            new SubplanTarget(
                id, target.keys(), target.order(), target.need(), target.exchange().operator()),
            () -> sharesBelow(plan.materialized(id), whole))
        .forEach(
            (proposal, share) ->
                found.add(
                    new SecondLayoutCandidate(
                        target.exchange(), proposal, target.share() * share)));
  }

  /** Each proposal once, with the shares of all the paths that lead to it. */
  private Map<LayoutProposal, Double> sharesBelow(PhysicalPlan node, Target target) {
    int before = found.size();
    descend(node, target);
    List<SecondLayoutCandidate> added = found.subList(before, found.size());
    Map<LayoutProposal, Double> shares = new LinkedHashMap<>();
    added.forEach(each -> shares.merge(each.proposal(), each.share(), Double::sum));
    added.clear();
    return shares;
  }

  private static List<PhysicalPlan> spreadInputsOf(PhysicalPlan join) {
    return join.inputs().stream()
        .filter(input -> !(input.distribution() instanceof Distribution.Replicated))
        .toList();
  }

  /** Whether the optimizer added an aggregate below a join. The plan is right without it too. */
  private boolean isEager(Aggregate aggregate) {
    return !columnsOfQuery.isEmpty()
        && !aggregate.calls().isEmpty()
        && aggregate.calls().stream()
            .map(AggregateCall::output)
            .noneMatch(columnsOfQuery::contains);
  }

  /** Whether a node's rows come from one table, at most filtered or joined with replicated rows. */
  private boolean hasOneSource(PhysicalPlan node) {
    if (node.operator() instanceof MaterializedScan scan) {
      return hasOneSource(plan.materialized(scan.outputId()));
    }
    if (node.operator() instanceof PhysicalJoin joining && !joining.join().kind().isFilter()) {
      List<PhysicalPlan> spread = spreadInputsOf(node);
      return spread.size() == 1 && hasOneSource(spread.getFirst());
    }
    return node.inputs().isEmpty() || hasOneSource(node.input());
  }

  private void descendIntoInputs(PhysicalPlan node, UnionAll union, Target target) {
    double bytes = node.inputs().stream().mapToDouble(input -> input.estimate().bytes()).sum();
    for (int i = 0; i < node.inputs().size(); i++) {
      PhysicalPlan input = node.inputs().get(i);
      List<Column> sources = union.sources().get(i);
      // The parts of a lagging layout are one table, which is proposed once.
      boolean isOneTable = sources.equals(union.columns()) && readsSecondLayout(node.input());
      // The range layouts of different tables would not have the same bounds.
      if (isOneTable ? i == 0 : target.need() != Need.GLOBAL_ORDER) {
        double share = isOneTable ? 1 : input.estimate().bytes() / Math.max(1, bytes);
        descend(input, target, column -> sourceOf(column, union.columns(), sources), share);
      }
    }
  }

  private static boolean readsSecondLayout(PhysicalPlan node) {
    return node.operator() instanceof TableScan table
        ? table.scan().part() instanceof TablePart.InLayout
        : node.inputs().size() == 1 && readsSecondLayout(node.input());
  }

  private void descendIntoColumnsOf(PhysicalPlan input, Target target) {
    List<Column> columns = input.columns();
    descend(input, target, column -> Optional.of(column).filter(columns::contains), 1);
  }

  private void descend(
      PhysicalPlan input, Target target, Function<Column, Optional<Column>> source, double share) {
    target.through(source, share).ifPresent(below -> descend(input, below));
  }

  private static Optional<Column> sourceOf(
      Column column, List<Column> outputs, List<? extends Expr> values) {
    int position = outputs.indexOf(column);
    return position >= 0 && values.get(position) instanceof Column source
        ? Optional.of(source)
        : Optional.empty();
  }

  private void propose(Scan scan, long rows, Target target) {
    if (scan.readsRowIds()) {
      return;
    }
    Table table = tables.get(scan.table());
    boolean isMissingRows =
        scan.part() instanceof TablePart.Remainder || scan.part() instanceof TablePart.OmittedKeys;
    if (!isMissingRows && !SecondLayout.isStoredName(table.name())) {
      propose(
          table,
          Optional.empty(),
          scan.columns(),
          column -> scan.fields().get(scan.columns().indexOf(column)),
          rows,
          target);
    }
  }

  private void propose(StorableJoins.StorableJoin join, long rows, Target above) {
    JoinOfTables pair = join.tables();
    Table wide = pair.joined().asTable();
    above
        .through(column -> Optional.of(column).filter(join.columns()::contains), 1)
        .filter(target -> !hasHotKey(pair, wide.statistics(), target))
        .ifPresent(
            target ->
                propose(
                    wide,
                    Optional.of(pair.joined().join()),
                    join.columns(),
                    pair::positionOf,
                    rows,
                    target));
  }

  /** A stored join can omit no hot key but NULL, and that only if the query drops those rows. */
  private static boolean hasHotKey(JoinOfTables pair, TableStatistics joined, Target target) {
    Column key = target.keys().getFirst();
    int slices =
        pair.joined().table().layout().partitioning() instanceof TablePartitioning.Partitioned own
            ? own.slices().partitions()
            : partitionsOf(target);
    return target.keys().size() == 1
        && SecondLayout.keysToOmit(joined.fields().get(pair.positionOf(key)), joined.rows(), slices)
            .stream()
            .anyMatch(hot -> !hot.equals(Value.NULL) || !pair.rejectsNull(key));
  }

  private void propose(
      Table table,
      Optional<TableJoin> join,
      List<Column> columns,
      Function<Column, Integer> field,
      long rows,
      Target target) {
    List<Integer> keys = target.keys().stream().map(field).distinct().toList();
    boolean byRange = target.need() == Need.GLOBAL_ORDER;
    if (table.isExternal()
        || !spreadsEvenly(table, keys, rows, target)
        || (!byRange && isStoredBy(table, keys))) {
      return;
    }
    // An order by the keys costs nothing to keep, and lets aggregates stream and joins merge.
    List<SortField> order =
        target.order().isEmpty()
            ? keys.stream().map(key -> new SortField(key, SortDirection.ASC)).toList()
            : target.order().stream()
                .map(key -> new SortField(field.apply(key.column()), key.direction()))
                .toList();
    LayoutProposal proposal =
        new LayoutProposal(
            table.name(),
            columns.stream().map(field).distinct().sorted().toList(),
            keys,
            order,
            byRange,
            join);
    found.add(new SecondLayoutCandidate(target.exchange(), proposal, target.share()));
  }

  private static boolean spreadsEvenly(Table table, List<Integer> keys, long rows, Target target) {
    double combinations =
        keys.stream()
            .mapToDouble(key -> table.statistics().fields().get(key).distinct())
            .reduce(1, (a, b) -> a * b);
    return Math.min(combinations, (double) rows)
        >= (double) FEWEST_VALUES_PER_PARTITION * partitionsOf(target);
  }

  private static int partitionsOf(Target target) {
    return target.exchange().distribution() instanceof Distribution.Partitioned routed
        ? routed.scheme().partitions()
        : GATHERED_AS_PARTITIONS;
  }

  private static boolean isStoredBy(Table table, List<Integer> keys) {
    return switch (table.layout().partitioning()) {
      case TablePartitioning.Partitioned own ->
          own.keys().equals(keys)
              && own.scheme().routing() instanceof Routing.Hash hash
              && hash.function().equals(HashFunction.NATIVE);
      case TablePartitioning.Replicated _ -> true;
      case TablePartitioning.Unpartitioned _ -> false;
    };
  }
}
