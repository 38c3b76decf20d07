package io.stowage.sql.rewrite;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.sql.rewrite.scalar.ImpliedPredicates;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which of a reader's conditions may be evaluated for the rows that a view hides from her.
 *
 * <pre>
 * day = '2024-03-01' AND id IN (1, 2)     passes
 * id + 1 = 3                              stays: it overflows for one value
 * pin ~ '(a+)+b'                          stays: its time tells of the value
 * total = 3, where total is a * b         stays: the view's own expression would move with it
 * </pre>
 */
final class LeakproofConditions {
  /** They take about the same time for every value. */
  private static final Set<ScalarFunction> PLAIN =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.IS_NULL,
          ScalarFunction.IS_NOT_NULL,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.NOT_DISTINCT,
          ScalarFunction.IN,
          ScalarFunction.STARTS_WITH,
          ScalarFunction.CAST,
          ScalarFunction.CAST_IN_ZONE,
          ScalarFunction.TO_LOCAL_TIME,
          ScalarFunction.DATE_TRUNC,
          ScalarFunction.EXTRACT);

  private static final List<Expr> LONG_PERIODS =
      Stream.of("month", "quarter", "year", "decade", "century", "millennium")
          .<Expr>map(Literal::text)
          .toList();

  /** The columns whose computation can fail. */
  private final Set<Column> risky = new HashSet<>();

  /** For the shared subplan with this id, which reads only those before it. */
  LeakproofConditions(LogicalQuery query, int id) {
    Map<Integer, List<Column>> outputs = new HashMap<>();
    query
        .shared()
        .headMap(id + 1)
        .forEach(
            (each, plan) -> {
              plan.nodes().toList().reversed().forEach(node -> noteRisks(node, outputs));
              outputs.put(each, plan.columns());
            });
  }

  /** The part of a condition on the subplan's columns that may pass, or TRUE. */
  Expr partOf(Expr condition) {
    return ImpliedPredicates.from(
        condition, part -> Optional.of(part).filter(it -> isPlain(it) && !canFail(it)));
  }

  private void noteRisks(LogicalPlan node, Map<Integer, List<Column>> outputs) {
    if (node.operator() instanceof Project project) {
      project.assignments().stream()
          .filter(assignment -> canFail(assignment.value()))
          .forEach(assignment -> risky.add(assignment.column()));
    } else if (node.operator() instanceof UnionAll union) {
      union.sources().forEach(sources -> inherit(union.columns(), sources));
    } else if (node.operator() instanceof MaterializedScan scan) {
      List<Column> all = Objects.requireNonNull(outputs.get(scan.outputId()));
      inherit(scan.columns(), scan.positions().stream().map(all::get).toList());
    }
  }

  private void inherit(List<Column> columns, List<Column> sources) {
    for (int i = 0; i < columns.size(); i++) {
      if (risky.contains(sources.get(i))) {
        risky.add(columns.get(i));
      }
    }
  }

  private boolean canFail(Expr expr) {
    return RuntimeErrorRisk.of(expr) != RuntimeErrorRisk.NONE
        || expr.columns().anyMatch(risky::contains)
        || mayPrecedeFirstDay(expr);
  }

  /**
   * The earliest day is a Monday in November, so a longer period than a week may begin before it.
   * Other rewrites neglect that.
   */
  private static boolean mayPrecedeFirstDay(Expr expr) {
    return expr instanceof FunctionCall call
        && ((call.function() == ScalarFunction.DATE_TRUNC
                && LONG_PERIODS.contains(call.argument(0)))
            || call.arguments().stream().anyMatch(LeakproofConditions::mayPrecedeFirstDay));
  }

  private static boolean isPlain(Expr expr) {
    return !(expr instanceof FunctionCall call)
        || (PLAIN.contains(call.function())
            && call.arguments().stream().allMatch(LeakproofConditions::isPlain));
  }
}
