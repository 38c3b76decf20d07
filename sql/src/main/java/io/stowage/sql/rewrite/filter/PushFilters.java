package io.stowage.sql.rewrite.filter;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.draft.Renaming;
import io.stowage.sql.rewrite.scalar.ColumnSet;
import io.stowage.sql.rewrite.scalar.Comparisons;
import io.stowage.sql.rewrite.scalar.Definitions;
import io.stowage.sql.rewrite.scalar.Risk;
import io.stowage.sql.rewrite.scalar.Simplifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Pushes each conjunct of a filter as far down as it can go, into {@code Scan.filter} if possible.
 * A conjunct that can raise an error never moves past another, which might be there to prevent that
 * error. Where conjuncts meet, those that cannot fail are tested first, because such a guard may
 * have been inferred from the other side of a join.
 */
public final class PushFilters {
  private PushFilters() {}

  public static Node apply(Node root) {
    return push(List.of(), root);
  }

  private static Node push(List<Expr> pending, Node node) {
    if (pending.contains(Literal.FALSE)) {
      return node.emptied();
    }
    return switch (node.operator()) {
      case Filter filter -> push(after(filter.condition(), pending), node.input());
      case Scan scan -> intoScan(after(scan.filter(), pending), scan, node);
      case Project project -> throughProject(pending, project, node);
      case Aggregate aggregate -> through(pending, node, onKeys(aggregate.keys()));
      case Window window -> through(pending, node, onKeys(window.keys()));
      case Expand expand -> throughExpand(pending, expand, node);
      case UnionAll union -> intoUnion(pending, union, node);
      case Join join -> intoJoin(pending, join, node);
      case HeldScan _, Values _, Series _, Limit _, Result _, Write _ ->
          node.mapInputs(PushFilters::apply).filtered(pending);
    };
  }

  private static List<Expr> after(Expr first, List<Expr> pending) {
    Set<Expr> all = new LinkedHashSet<>(first.conjuncts());
    all.addAll(pending);
    return all.stream().sorted(Comparator.comparing(one -> Risk.of(one) != Risk.NONE)).toList();
  }

  private static Node intoScan(List<Expr> conjuncts, Scan scan, Node node) {
    return conjuncts.contains(Literal.FALSE)
        ? node.emptied()
        : node.with(new Scan(scan.table(), scan.columns(), scan.fields(), Expr.and(conjuncts)));
  }

  private static Node throughProject(List<Expr> pending, Project project, Node node) {
    return pending.isEmpty()
        ? node.mapInputs(PushFilters::apply)
        : through(pending, node, new Definitions(project.assignments())::inline);
  }

  /** {@code below} gives a conjunct in terms of the input, if it may be tested there instead. */
  private static Node through(List<Expr> pending, Node node, Function<Expr, Optional<Expr>> below) {
    Set<Expr> sinking = new LinkedHashSet<>();
    List<Expr> staying = new ArrayList<>();
    for (Expr conjunct : pending) {
      boolean free = staying.isEmpty() || Risk.of(conjunct) == Risk.NONE;
      Optional<Expr> lowered = free ? below.apply(conjunct) : Optional.empty();
      lowered.ifPresentOrElse(
          one ->
              sinking.addAll((one.equals(conjunct) ? one : Simplifier.condition(one)).conjuncts()),
          () -> staying.add(conjunct));
    }
    return node.withInput(push(List.copyOf(sinking), node.input())).filtered(staying);
  }

  /** A condition must keep or drop whole groups, and one group has both -0.0 and 0.0. */
  private static Function<Expr, Optional<Expr>> onKeys(List<Column> keys) {
    ColumnSet grouped = ColumnSet.of(keys);
    return conjunct ->
        Optional.of(conjunct)
            .filter(_ -> !keys.isEmpty() && grouped.covers(conjunct))
            .filter(
                _ ->
                    Comparisons.subjectOf(conjunct).isPresent()
                        || conjunct
                            .columns()
                            .noneMatch(column -> column.type().equals(DataType.DOUBLE)));
  }

  /**
   * Drops the variants that cannot pass the filter. A conjunct is pushed below the Expand if it is
   * the same for all the remaining variants.
   */
  private static Node throughExpand(List<Expr> pending, Expand expand, Node node) {
    List<List<Operand>> variants =
        expand.variants().stream()
            .filter(
                variant -> !forVariant(Expr.and(pending), expand, variant).equals(Literal.FALSE))
            .toList();
    if (variants.isEmpty()) {
      return node.emptied();
    }
    return through(
        pending,
        node.with(new Expand(expand.kept(), expand.varied(), variants)),
        conjunct -> {
          List<Expr> forms =
              variants.stream()
                  .map(variant -> forVariant(conjunct, expand, variant))
                  .distinct()
                  .toList();
          return forms.size() == 1 ? Optional.of(forms.getFirst()) : Optional.empty();
        });
  }

  private static Expr forVariant(Expr condition, Expand expand, List<Operand> variant) {
    List<Column> varied = expand.varied();
    return Simplifier.condition(
        condition.substitute(c -> varied.contains(c) ? variant.get(varied.indexOf(c)) : c));
  }

  private static Node intoUnion(List<Expr> pending, UnionAll union, Node node) {
    List<Node> inputs = new ArrayList<>();
    for (int i = 0; i < node.inputs().size(); i++) {
      Renaming toInput = Renaming.between(union.columns(), union.sources().get(i));
      inputs.add(push(toInput.exprs(pending), node.inputs().get(i)));
    }
    return Node.of(union, inputs);
  }

  private static Node intoJoin(List<Expr> pending, Join join, Node node) {
    JoinConditions conditions = new JoinConditions(join, node, pending);
    List<Node> inputs =
        List.of(
            push(conditions.into(Side.LEFT), node.input(Side.LEFT)),
            push(conditions.into(Side.RIGHT), node.input(Side.RIGHT)));
    return Node.join(join.kind(), join.keys(), conditions.residual(), inputs)
        .filtered(conditions.above());
  }
}
