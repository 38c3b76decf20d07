package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.subquery.ParameterizedSubquery.Answer;
import io.stowage.sql.subquery.SubqueryPlaceholders.SubqueryCall;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes the subqueries from one operator's expressions, by joining them to the operator's input.
 * A join processes all rows, while CASE, COALESCE, AND and OR skip an operand for some. So a
 * subquery that can raise an error is given its {@link ShortCircuitGuard}, and is computed only for
 * the rows that pass it.
 */
final class SubqueryToJoinRewriter {
  private final SubqueryDecorrelator decorrelator;
  private final JoinDecorrelator joins;
  private final SubqueryPlaceholders calls;
  private final SharedSubplanRegistry shared;
  private final DecorrelatedPlan rows;
  private final Map<Column, Evaluated> evaluated = new HashMap<>();

  /** The value of a subquery, which is right for the rows that pass a guard. */
  private record Evaluated(Expr value, ShortCircuitGuard guard) {}

  SubqueryToJoinRewriter(
      SubqueryDecorrelator decorrelator,
      JoinDecorrelator joins,
      SubqueryPlaceholders calls,
      SharedSubplanRegistry shared,
      DecorrelatedPlan rows) {
    this.decorrelator = decorrelator;
    this.joins = joins;
    this.calls = calls;
    this.shared = shared;
    this.rows = rows;
  }

  /** Keeps the rows that pass. EXISTS, IN and their negations are then semi and anti joins. */
  void filter(Expr conjunct) {
    if (!calls.hasSubquery(conjunct)) {
      rows.filter(List.of(conjunct));
      return;
    }
    Expr local = localized(List.of(conjunct)).getFirst();
    Expr test = local;
    boolean wanted = true;
    while (test instanceof FunctionCall not && not.function() == ScalarFunction.NOT) {
      test = not.argument(0);
      wanted = !wanted;
    }
    SubqueryCall call = test instanceof Column column ? calls.find(column).orElse(null) : null;
    if (call != null && call.subquery().answer instanceof Answer.Any(List<Expr> tests)) {
      membership(call, tests, ShortCircuitGuard.NONE, !wanted).keep(wanted);
    } else {
      rows.filter(List.of(evaluate(local, ShortCircuitGuard.NONE)));
    }
  }

  /** The same assignments, reading neither subqueries nor outer columns. */
  List<Assignment> assignments(List<Assignment> assignments, ShortCircuitGuard guard) {
    List<Expr> values = localized(assignments.stream().map(Assignment::value).toList());
    List<Assignment> plain = new ArrayList<>();
    for (Assignment assignment : assignments) {
      Expr value = evaluate(values.get(plain.size()), guard);
      plain.add(new Assignment(assignment.column(), guard.protect(value)));
    }
    return plain;
  }

  /**
   * Evaluates ahead of a join those subqueries of its condition that read these rows, do not read
   * the other side, and can do no harm for a row that finds no partner.
   */
  Expr evaluateHarmless(Expr condition, Set<Column> otherSide) {
    return condition.substitute(
        column -> {
          SubqueryCall call = calls.find(column).orElse(null);
          boolean harmless =
              call != null
                  && !needsGuard(call)
                  && !call.arguments().isEmpty()
                  && calls
                      .reads(column)
                      .noneMatch(c -> otherSide.contains(c) || rows.outer().has(c));
          return harmless ? evaluate(column, ShortCircuitGuard.NONE) : column;
        });
  }

  private List<Expr> localized(List<Expr> exprs) {
    Map<Column, Column> standIns =
        rows.localize(
            exprs.stream().flatMap(calls::reads),
            exprs.stream().map(calls::risk).reduce(RuntimeErrorRisk.NONE, RuntimeErrorRisk::or));
    return standIns.isEmpty() ? exprs : exprs.stream().map(e -> calls.rename(e, standIns)).toList();
  }

  private Expr evaluate(Expr expr, ShortCircuitGuard guard) {
    if (!calls.hasSubquery(expr)) {
      return expr;
    }
    if (!(expr instanceof FunctionCall call)) {
      return valueOf((Column) expr, guard);
    }
    List<Expr> operands = new ArrayList<>();
    ShortCircuitGuard remaining = guard;
    for (Expr written : call.arguments()) {
      boolean isResult = call.function() == ScalarFunction.CASE && operands.size() % 2 == 1;
      Expr operand =
          evaluate(written, isResult ? remaining.whereTrue(operands.getLast()) : remaining);
      remaining =
          switch (call.function()) {
            case CASE -> isResult ? remaining.whereNotTrue(operands.getLast()) : remaining;
            case COALESCE -> remaining.whereTrue(ConditionalFunctionResolver.isNull(operand));
            case AND -> remaining.whereNotTrue(ConditionalFunctionResolver.not(operand));
            case OR -> remaining.whereNotTrue(operand);
            default -> remaining;
          };
      operands.add(operand);
    }
    return new FunctionCall(call.function(), operands, call.type());
  }

  private Expr valueOf(Column placeholder, ShortCircuitGuard around) {
    Evaluated known = evaluated.get(placeholder);
    if (known != null && around.narrows(known.guard())) {
      return known.value();
    }
    SubqueryCall call = calls.find(placeholder).orElseThrow();
    ShortCircuitGuard guard = needsGuard(call) ? around : ShortCircuitGuard.NONE;
    Expr value =
        switch (call.subquery().answer) {
          case Answer.Scalar(Expr field) -> scalar(call, field, guard);
          case Answer.Any(List<Expr> tests) ->
              rows.plan().column(membership(call, tests, guard, true).value(), "found");
        };
    evaluated.put(placeholder, new Evaluated(value, guard));
    return value;
  }

  private boolean needsGuard(SubqueryCall call) {
    return calls.riskBeforeAnswer(call).matters();
  }

  private Expr scalar(SubqueryCall call, Expr field, ShortCircuitGuard guard) {
    LogicalPlanCopier.Copy instance = instantiate(call, guard);
    if (RowCountBound.of(instance.plan()) == RowCountBound.EXACTLY_ONE) {
      joins.joinLateral(rows, instance.plan(), guard);
    } else {
      OuterQueryRows outer = rows.outer().nested(rows.plan(), guard);
      outer.join(JoinKind.LEFT, decorrelator.unnest(instance.plan(), outer).candidates());
    }
    return instance.renaming().expr(field);
  }

  /**
   * Where NULL must be told from FALSE, the subquery of an IN or ANY is read again for each way in
   * which the comparison can be NULL, so it is made a shared subplan.
   */
  private InSubqueryPlanner membership(
      SubqueryCall call, List<Expr> tests, ShortCircuitGuard guard, boolean tellsNull) {
    LogicalPlanCopier.Copy instance = instantiate(withGuardedValues(call, tests, guard), guard);
    OuterQueryRows outer = rows.outer().nested(rows.plan(), guard);
    SubqueryCandidateRows candidates = decorrelator.unnest(instance.plan(), outer).candidates();
    List<Expr> ownTests = instance.renaming().exprs(tests);
    if (!tellsNull || tests.isEmpty()) {
      return new InSubqueryPlanner(
          new ExistsSubqueryPlanner(outer),
          () -> new InSubqueryPlanner.Tested(candidates, ownTests));
    }
    LogicalPlan rereadable = shared.rereadable(candidates.plan());
    return new InSubqueryPlanner(
        new ExistsSubqueryPlanner(outer),
        () -> {
          LogicalPlanCopier.Copy copy = shared.copy(rereadable);
          return new InSubqueryPlanner.Tested(
              new SubqueryCandidateRows(
                  copy.plan(), copy.renaming().exprs(candidates.conditions())),
              copy.renaming().exprs(ownTests));
        });
  }

  /** A compared value whose own subquery can fail is computed only if there is a row to compare. */
  private SubqueryCall withGuardedValues(
      SubqueryCall call, List<Expr> tests, ShortCircuitGuard guard) {
    List<Column> compared = tests.stream().flatMap(Expr::columns).toList();
    List<Expr> arguments = new ArrayList<>(call.arguments());
    List<Integer> fallible =
        IntStream.range(0, arguments.size())
            .filter(i -> compared.contains(call.subquery().parameters.get(i)))
            .filter(
                i -> calls.hasSubquery(arguments.get(i)) && calls.risk(arguments.get(i)).matters())
            .boxed()
            .toList();
    if (fallible.isEmpty()) {
      return call;
    }
    fallible.forEach(i -> arguments.set(i, Literal.nullOf(arguments.get(i).type())));
    var withoutValues = new SubqueryCall(call.subquery(), List.copyOf(arguments));
    ShortCircuitGuard needed =
        guard.whereTrue(
            rows.plan()
                .column(membership(withoutValues, List.of(), guard, false).value(), "found"));
    fallible.forEach(
        i -> arguments.set(i, needed.protect(evaluate(call.arguments().get(i), needed))));
    return new SubqueryCall(call.subquery(), arguments);
  }

  /** A copy of the subquery's plan that reads its arguments from columns of these rows. */
  private LogicalPlanCopier.Copy instantiate(SubqueryCall call, ShortCircuitGuard guard) {
    Map<Column, Column> arguments = new HashMap<>();
    for (int i = 0; i < call.arguments().size(); i++) {
      Expr value = guard.protect(evaluate(call.arguments().get(i), guard));
      arguments.put(call.subquery().parameters.get(i), rows.plan().column(value));
    }
    return LogicalPlanCopier.copy(calls, call.subquery().plan, arguments);
  }
}
