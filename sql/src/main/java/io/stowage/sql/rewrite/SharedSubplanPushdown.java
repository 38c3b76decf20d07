package io.stowage.sql.rewrite;

import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.column.DropUnusedColumns;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.DraftPlanBuilder;
import io.stowage.sql.rewrite.draft.DraftToLogicalPlan;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.rewrite.scalar.ImpliedPredicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Rewrites the plans of a query, readers before what they read, so that a shared subplan computes
 * only the rows and columns that some reader wants.
 */
final class SharedSubplanPushdown {
  private static final int ROOT = Integer.MAX_VALUE;

  private final LogicalQuery query;
  private final UnaryOperator<DraftPlan> rules;
  private final DraftPlanBuilder drafting;
  private final Optional<Runnable> onFilteredView;

  /** A shared subplan's draft ends in a Result that lists its outputs. */
  private final SortedMap<Integer, DraftPlan> drafts = new TreeMap<>();

  /** For each shared subplan, the position that each of those outputs had at first. */
  private final Map<Integer, List<Integer>> positions = new HashMap<>();

  /** Without {@code onFilteredView}, no condition enters a sealed subplan. */
  SharedSubplanPushdown(
      LogicalQuery query, UnaryOperator<DraftPlan> rules, Optional<Runnable> onFilteredView) {
    this.onFilteredView = onFilteredView;
    this.query = query;
    this.rules = rules;
    this.drafting = new DraftPlanBuilder(query);
  }

  LogicalQuery rewrite() {
    drafts.put(ROOT, rules.apply(drafting.draft(query.root())));
    query.shared().reversed().forEach(this::rewriteShared);
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
    drafts.headMap(ROOT).forEach((id, _) -> shared.put(id, finish(id, shared).input()));
    return new LogicalQuery(shared, finish(ROOT, shared), query.sealed());
  }

  private void rewriteShared(int id, LogicalPlan plan) {
    List<Column> outputs = plan.columns();
    List<Expr> readerConditions =
        readers(id).stream().map(reader -> reader.requiredCondition(outputs)).toList();
    if (readerConditions.isEmpty()) {
      return;
    }
    Expr wanted =
        ExpressionSimplifier.condition(new FunctionCall(OR, readerConditions, DataType.BOOLEAN));
    List<Expr> filter =
        query.sealed().contains(id) ? leakproofPart(id, plan, wanted) : wanted.conjuncts();
    if (!filter.isEmpty()) {
      drafts.replaceAll(
          (_, draft) ->
              DropUnusedColumns.apply(draft.bottomUp(node -> without(filter, id, outputs, node))));
    }
    List<Integer> read =
        plan.operator() instanceof RecursiveRows
            ? IntStream.range(0, outputs.size()).boxed().toList()
            : readers(id).stream()
                .flatMap(reader -> reader.scan().positions().stream())
                .distinct()
                .sorted()
                .toList();
    ResultSink result =
        new ResultSink(List.of(), read.stream().map(outputs::get).toList(), List.of());
    positions.put(id, read);
    drafts.put(
        id, rules.apply(DraftPlan.of(result, List.of(drafting.draft(plan).filtered(filter)))));
  }

  /** The terms of a recursion are sealed too, but their rounds want all their rows. */
  private List<Expr> leakproofPart(int id, LogicalPlan plan, Expr wanted) {
    if (onFilteredView.isEmpty()
        || wanted.equals(Literal.TRUE)
        || plan.operator() instanceof RecursiveRows) {
      return List.of();
    }
    List<Expr> passing = new LeakproofConditions(query, id).partOf(wanted).conjuncts();
    if (!passing.isEmpty()) {
      onFilteredView.get().run();
    }
    return passing;
  }

  /** Removes from a reader's filter the conjuncts that the shared subplan now tests itself. */
  private static DraftPlan without(
      List<Expr> tested, int id, List<Column> outputs, DraftPlan node) {
    if (node.operator() instanceof Filter filter
        && node.input().operator() instanceof MaterializedScan scan
        && scan.outputId() == id) {
      ColumnRenaming toShared = toShared(scan, outputs);
      return node.input()
          .filtered(
              filter.condition().conjuncts().stream()
                  .filter(one -> !tested.contains(toShared.expr(one)))
                  .toList());
    }
    return node;
  }

  private List<Reader> readers(int id) {
    List<Reader> readers = new ArrayList<>();
    drafts.values().forEach(draft -> findReaders(id, draft, Literal.TRUE, readers));
    return readers;
  }

  private static void findReaders(int id, DraftPlan node, Expr above, List<Reader> readers) {
    if (node.operator() instanceof MaterializedScan scan && scan.outputId() == id) {
      readers.add(new Reader(scan, above));
    }
    RecursiveRows.roundsOf(node.operator()).stream()
        .flatMap(RecursiveRows.Rounds::scans)
        .filter(scan -> scan.outputId() == id)
        .forEach(scan -> readers.add(new Reader(scan, Literal.TRUE)));
    Expr condition = node.operator() instanceof Filter filter ? filter.condition() : Literal.TRUE;
    node.inputs().forEach(input -> findReaders(id, input, condition, readers));
  }

  private LogicalPlan finish(int id, Map<Integer, LogicalPlan> finished) {
    return DraftToLogicalPlan.plan(
        at(drafts, id)
            .bottomUp(
                node ->
                    switch (node.operator()) {
                      case MaterializedScan scan -> node.with(repositioned(scan, finished));
                      case RecursiveRows rows ->
                          node.with(
                              new RecursiveRows(
                                  rows.columns(),
                                  rows.rounds()
                                      .map(
                                          rounds ->
                                              rounds.map(scan -> repositioned(scan, finished)))));
                      default -> node;
                    }));
  }

  private MaterializedScan repositioned(MaterializedScan scan, Map<Integer, LogicalPlan> finished) {
    List<Integer> before = at(positions, scan.outputId());
    List<Column> outputs = at(drafts, scan.outputId()).columns();
    List<Column> now = at(finished, scan.outputId()).columns();
    return new MaterializedScan(
        scan.outputId(),
        scan.columns(),
        scan.positions().stream().map(p -> now.indexOf(outputs.get(before.indexOf(p)))).toList());
  }

  private static ColumnRenaming toShared(MaterializedScan scan, List<Column> outputs) {
    return ColumnRenaming.between(
        scan.columns(), scan.positions().stream().map(outputs::get).toList());
  }

  private static <T> T at(Map<Integer, T> byPlan, int id) {
    return Objects.requireNonNull(byPlan.get(id));
  }

  /** A scan of a shared subplan, and the filter directly above it. */
  private record Reader(MaterializedScan scan, Expr filter) {
    /** What holds for every row that this reader uses, in the shared subplan's columns. */
    Expr requiredCondition(List<Column> outputs) {
      return toShared(scan, outputs)
          .expr(ImpliedPredicates.on(ColumnIdSet.of(scan.columns()), filter));
    }
  }
}
