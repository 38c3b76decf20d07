package io.stowage.sql.rewrite.draft;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A logical plan in the form that the rewrite rules work on. No operator lists the columns that it
 * passes on: a Project holds only what it computes, {@code Join.output} and {@code Expand.kept} are
 * empty, and there are no RIGHT joins. An operator can read any column defined below it, unless an
 * aggregate or a union lies between. So a rule can move an operator without updating the column
 * lists of the operators that it passes.
 *
 * @param visible the columns that operators above can read
 */
public record DraftPlan(LogicalOperator operator, List<DraftPlan> inputs, ColumnIdSet visible) {
  public static DraftPlan of(LogicalOperator operator, List<DraftPlan> inputs) {
    RowSizeAndCancellationGuard.checkCancelled();
    ColumnIdSet visible = ColumnIdSet.of(ownColumns(operator));
    for (DraftPlan input : passedOn(operator, inputs)) {
      visible = visible.plus(input.visible);
    }
    return new DraftPlan(operator, List.copyOf(inputs), visible);
  }

  public static DraftPlan join(
      JoinKind kind, List<Join.Key> keys, Expr residual, List<DraftPlan> inputs) {
    return of(new Join(kind, keys, residual, List.of()), inputs);
  }

  /** The first input. */
  public DraftPlan input() {
    return inputs.getFirst();
  }

  public DraftPlan input(JoinSide side) {
    return side.of(inputs);
  }

  public DraftPlan with(LogicalOperator replacement) {
    return of(replacement, inputs);
  }

  public DraftPlan withInput(DraftPlan replacement) {
    return of(operator, List.of(replacement));
  }

  public DraftPlan withInput(JoinSide side, DraftPlan replacement) {
    return of(operator, side.pair(replacement, input(side.other())));
  }

  /** This node over rewritten inputs. */
  @SuppressWarnings("ReferenceEquality") // Spares the copy where a rule changed nothing.
  public DraftPlan mapInputs(UnaryOperator<DraftPlan> rewrite) {
    RowSizeAndCancellationGuard.checkCancelled();
    List<DraftPlan> rewritten = new ArrayList<>(inputs.size());
    boolean changed = false;
    for (DraftPlan input : inputs) {
      rewritten.add(rewrite.apply(input));
      changed |= rewritten.getLast() != input;
    }
    return changed ? of(operator, rewritten) : this;
  }

  /** Applies a rule once to every node, inputs first. */
  public DraftPlan bottomUp(UnaryOperator<DraftPlan> rule) {
    return rule.apply(mapInputs(input -> input.bottomUp(rule)));
  }

  /** Whether this node or one below it has such an operator. */
  public boolean containsOperator(Predicate<LogicalOperator> test) {
    return test.test(operator) || inputs.stream().anyMatch(input -> input.containsOperator(test));
  }

  public boolean isJoin(JoinKind kind) {
    return operator instanceof Join join && join.kind() == kind;
  }

  /** The side of this join that has every column of these expressions. */
  public Optional<JoinSide> sideWith(List<? extends Expr> exprs) {
    return Stream.of(JoinSide.values())
        .filter(side -> exprs.stream().allMatch(input(side).visible::covers))
        .findFirst();
  }

  /** This node under a Filter, if there is anything to test. */
  public DraftPlan filtered(List<Expr> conjuncts) {
    return conjuncts.isEmpty() ? this : of(new Filter(Expr.and(conjuncts)), List.of(this));
  }

  /** This node under a Project, if there is anything to compute. */
  public DraftPlan extended(List<Assignment> assignments) {
    return assignments.isEmpty() ? this : of(new Project(assignments), List.of(this));
  }

  /** The same columns and no rows. */
  public DraftPlan emptied() {
    return of(new Values(columns().stream().distinct().toList(), List.of()), List.of());
  }

  public boolean isEmpty() {
    return operator instanceof Values values && values.rows().isEmpty();
  }

  /** The members of {@link #visible}. */
  public List<Column> columns() {
    List<Column> columns = new ArrayList<>();
    passedOn(operator, inputs).forEach(input -> columns.addAll(input.columns()));
    columns.addAll(ownColumns(operator));
    return columns;
  }

  private static List<Column> ownColumns(LogicalOperator operator) {
    return operator.columns(List.of(List.of()));
  }

  private static List<DraftPlan> passedOn(LogicalOperator operator, List<DraftPlan> inputs) {
    return switch (operator) {
      case Filter _, Project _, Expand _, Unnest _, Window _, Limit _ -> inputs;
      case Join join -> join.kind().isFilter() ? inputs.subList(0, 1) : inputs;
      case Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Aggregate _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          List.of();
    };
  }
}
