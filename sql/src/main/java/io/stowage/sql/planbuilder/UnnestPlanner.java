package io.stowage.sql.planbuilder;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Unnest;
import io.stowage.model.type.DataType;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.RowFunctionResolver.RowFunction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Plans the functions that return rows. */
public final class UnnestPlanner {
  private UnnestPlanner() {}

  /** The columns of each function, and the number of each row among those of its input row. */
  public record UnnestedRows(List<List<Expr>> columns, Column ordinal) {}

  /**
   * A function's arguments as columns of its input. A series reads its start again for each of its
   * rows, where a random one would be drawn anew.
   */
  public static List<BoundExpression> computedOnce(
      LogicalPlanBuilder plan, List<BoundExpression> arguments) {
    return arguments.stream()
        .map(
            argument ->
                argument.isConstant()
                    ? argument
                    : argument.map(value -> value instanceof Column ? value : plan.column(value)))
        .toList();
  }

  /** Repeats each row of a plan for the rows of some functions, which advance together. */
  public static UnnestedRows add(
      LogicalPlanBuilder plan, String name, List<RowFunction> functions) {
    List<Column> sources = new ArrayList<>();
    List<Column> elements = new ArrayList<>();
    List<List<Expr>> columns = new ArrayList<>();
    for (RowFunction function : functions) {
      function.sources().forEach(source -> sources.add(plan.column(source)));
      List<Column> own =
          function.elementTypes().stream().map(type -> plan.ids().fresh(name, type)).toList();
      elements.addAll(own);
      columns.add(function.columns().apply(List.copyOf(own)));
    }
    Column ordinal = plan.ids().fresh("ordinality", DataType.BIGINT);
    plan.add(new Unnest(plan.build().columns(), sources, elements, Optional.of(ordinal), false));
    return new UnnestedRows(columns, ordinal);
  }

  /**
   * Joins a plan that only unnests the left side's values, by stacking its operators on the left
   * side. So no row moves, and the left side's layout stays.
   *
   * @return false if the join has another form, and nothing was done
   */
  public static boolean tryJoinInPlace(
      LogicalPlanBuilder left, JoinKind kind, LogicalPlan right, List<Expr> conditions) {
    Deque<LogicalOperator> steps = new ArrayDeque<>();
    LogicalPlan below = right;
    for (;
        below.operator() instanceof Project
            || below.operator() instanceof Filter
            || below.operator() instanceof Unnest;
        below = below.input()) {
      steps.push(below.operator());
    }
    boolean isOuter =
        kind == JoinKind.LEFT
            && Expr.and(conditions).equals(Literal.TRUE)
            && canPad(steps, right.columns());
    if (!below.equals(LogicalPlanBuilder.oneRow())
        || steps.stream().noneMatch(Unnest.class::isInstance)
        || !(isOuter || kind == JoinKind.INNER)) {
      return false;
    }
    UnaryOperator<Expr> padded = UnaryOperator.identity();
    for (LogicalOperator step : steps) {
      if (step instanceof Unnest unnest) {
        left.add(
            new Unnest(
                left.build().columns(),
                unnest.sources(),
                unnest.elements(),
                unnest.ordinal(),
                isOuter || unnest.keepsEmpty()));
        Expr isElement = ConditionalFunctionResolver.isNotNull(unnest.ordinal().orElseThrow());
        padded = value -> isOuter ? ConditionalFunctionResolver.when(isElement, value) : value;
      } else if (step instanceof Project project) {
        left.extend(computed(project, padded));
      } else {
        left.add(step);
      }
    }
    left.filter(conditions);
    return true;
  }

  private static List<Assignment> computed(Project project, UnaryOperator<Expr> change) {
    return project.assignments().stream()
        .filter(one -> !one.isKept())
        .map(one -> new Assignment(one.column(), change.apply(one.value())))
        .toList();
  }

  /** Whether one Unnest decides which rows there are, and no output is computed before it. */
  private static boolean canPad(Collection<LogicalOperator> steps, List<Column> outputs) {
    List<LogicalOperator> others =
        steps.stream().filter(step -> !(step instanceof Project)).toList();
    return others.size() == 1
        && others.getFirst() instanceof Unnest unnest
        && !unnest.keepsEmpty()
        && Collections.disjoint(unnest.kept(), outputs);
  }
}
