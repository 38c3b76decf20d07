package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.RereadSubplans.Read;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Splits a join on one key or another into equi-joins, which can be partitioned and can reuse
 * stored layouts. Each leaves out the pairs that an earlier one has found.
 *
 * <pre>
 * Join if a = x OR b = y         UnionAll
 *   l                       =>     Join [a = x] of l and r
 *   r                              Join [b = y] of l and r, unless a = x
 * </pre>
 *
 * <p>The rows without any match are those that pass an anti join for each key. That is the whole of
 * an anti join, and an outer join adds them to the union. In a semi join, each key gets the rows
 * that the keys before it have not matched.
 */
final class SplitJoinOnOr implements TransformationRule {
  private static final int MOST_BRANCHES = 4;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    return KeylessJoins.in(plan)
        .flatMap(
            node ->
                branchesOf(node).stream()
                    .map(branches -> new Split(node, branches, context).plan())
                    .map(split -> LogicalPlanEditor.replace(plan, node, split)))
        .limit(1)
        .toList();
  }

  @Override
  public boolean rereads() {
    return true;
  }

  /** Conditions with a key each, of which a pair meets at least one exactly if it matches. */
  static Optional<List<Expr>> branchesOf(LogicalPlan node) {
    Expr condition = ((Join) node.operator()).residual();
    Set<Column> left = Set.copyOf(node.input().columns());
    for (Expr conjunct : condition.conjuncts()) {
      List<Expr> disjuncts = conjunct.disjuncts();
      if (disjuncts.size() > 1
          && disjuncts.size() <= MOST_BRANCHES
          && RuntimeErrorRisk.of(condition) == RuntimeErrorRisk.NONE
          && disjuncts.stream()
              .allMatch(
                  one -> one.conjuncts().stream().anyMatch(c -> asKey(c, left).isPresent()))) {
        List<Expr> others =
            condition.conjuncts().stream().filter(c -> !c.equals(conjunct)).toList();
        return Optional.of(
            disjuncts.stream()
                .map(one -> Expr.and(Stream.concat(Stream.of(one), others.stream()).toList()))
                .toList());
      }
    }
    return Optional.empty();
  }

  private static Optional<CorrelatedComparison> asKey(Expr conjunct, Set<Column> first) {
    return CorrelatedComparison.of(conjunct, first::contains)
        .filter(c -> c.isEquality() && c.readsBothRows())
        .filter(c -> c.inner().type().keyType().equals(c.outer().type().keyType()));
  }

  private static final class Split {
    private final LogicalPlan node;
    private final List<Expr> branches;
    private final TransformationContext context;
    private final List<Supplier<Read>> inputs;
    private final List<LogicalPlan> parts = new ArrayList<>();
    private final List<List<Column>> sources = new ArrayList<>();

    Split(LogicalPlan node, List<Expr> branches, TransformationContext context) {
      this.node = node;
      this.branches = branches;
      this.context = context;
      this.inputs = node.inputs().stream().map(context::readsOf).toList();
    }

    LogicalPlan plan() {
      JoinKind kind = ((Join) node.operator()).kind();
      if (kind == JoinKind.ANTI) {
        return unmatched(new Read(node.input(), Map.of()), JoinSide.LEFT, branches).plan();
      }
      for (int i = 0; i < branches.size(); i++) {
        List<Expr> earlier = branches.subList(0, i);
        Read right = read(JoinSide.RIGHT);
        if (kind == JoinKind.SEMI) {
          Read left = unmatched(read(JoinSide.LEFT), JoinSide.LEFT, earlier);
          add(join(JoinKind.SEMI, left, right, branches.get(i)));
        } else {
          Stream<Expr> onlyHere =
              Stream.concat(Stream.of(branches.get(i)), earlier.stream().map(Split::isNotTrue));
          add(join(JoinKind.INNER, read(JoinSide.LEFT), right, Expr.and(onlyHere.toList())));
        }
      }
      for (JoinSide side : JoinSide.values()) {
        if (kind.keepsUnmatched(side)) {
          add(unmatched(read(side), side, branches));
        }
      }
      return new LogicalPlan(new UnionAll(node.columns(), sources), parts);
    }

    private Read read(JoinSide side) {
      return side.of(inputs).get();
    }

    private Read unmatched(Read rows, JoinSide side, List<Expr> conditions) {
      Read rest = rows;
      for (Expr condition : conditions) {
        rest = join(JoinKind.ANTI, rest, read(side.other()), condition);
      }
      return rest;
    }

    private Read join(JoinKind kind, Read first, Read second, Expr condition) {
      Set<Column> ofFirst = Set.copyOf(first.plan().columns());
      List<Project.Assignment> inFirst = new ArrayList<>();
      List<Project.Assignment> inSecond = new ArrayList<>();
      List<Join.Key> keys = new ArrayList<>();
      List<Expr> residual = new ArrayList<>();
      for (Expr conjunct : condition.substitute(c -> second.column(first.column(c))).conjuncts()) {
        asKey(conjunct, ofFirst)
            .map(
                key ->
                    new Join.Key(
                        LogicalPlanEditor.columnOf(key.inner(), "key", inFirst, context),
                        LogicalPlanEditor.columnOf(key.outer(), "key", inSecond, context),
                        key.function() == ScalarFunction.NOT_DISTINCT))
            .ifPresentOrElse(keys::add, () -> residual.add(conjunct));
      }
      Map<Column, Column> columns = new HashMap<>(first.columns());
      if (!kind.isFilter()) {
        columns.putAll(second.columns());
      }
      return new Read(
          LogicalPlanEditor.join(
              new Join(kind, keys, Expr.and(residual), List.of()),
              LogicalPlanEditor.extend(first.plan(), inFirst),
              LogicalPlanEditor.extend(second.plan(), inSecond)),
          columns);
    }

    /** Adds an input to the union, with NULL for the columns that it lacks. */
    private void add(Read part) {
      List<Project.Assignment> padding = new ArrayList<>();
      List<Column> columns = new ArrayList<>();
      for (Column column : node.columns()) {
        Column own = part.columns().get(column);
        if (own == null) {
          own = context.newColumn(column.name(), column.type());
          padding.add(new Project.Assignment(own, Literal.nullOf(column.type())));
        }
        columns.add(own);
      }
      sources.add(columns);
      parts.add(LogicalPlanEditor.extend(part.plan(), padding));
    }

    private static Expr isNotTrue(Expr condition) {
      return FunctionCall.predicate(
          ScalarFunction.NOT,
          FunctionCall.predicate(ScalarFunction.COALESCE, condition, Literal.FALSE));
    }
  }
}
