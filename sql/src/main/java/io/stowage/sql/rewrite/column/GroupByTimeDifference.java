package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Project;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Groups by a difference of timestamps in microseconds, and makes the INTERVAL, which is a string
 * of bytes, once for each group.
 *
 * <pre>
 *   Aggregate [took]                     Project took := interval_of_difference(micros)
 *     Project took :=             =>       Aggregate [micros]
 *       interval_of_difference(x)            Project micros := x
 * </pre>
 */
public record GroupByTimeDifference(FreshColumnIdAllocator ids) {
  public DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Aggregate aggregate
        && node.input().operator() instanceof Project project)) {
      return node;
    }
    List<Column> keys = new ArrayList<>(aggregate.keys());
    List<Project.Assignment> below = new ArrayList<>();
    List<Project.Assignment> above = new ArrayList<>();
    for (Project.Assignment assignment : project.assignments()) {
      if (assignment instanceof Project.Assignment(Column key, FunctionCall call)
          && call.function() == ScalarFunction.INTERVAL_OF_DIFFERENCE
          && keys.contains(key)
          && aggregate.calls().stream().flatMap(AggregateCall::inputs).noneMatch(key::equals)) {
        Column micros = ids.next(key.name(), call.argument(0).type());
        Collections.replaceAll(keys, key, micros);
        below.add(new Project.Assignment(micros, call.argument(0)));
        above.add(
            new Project.Assignment(key, FunctionCall.of(call.function(), call.type(), micros)));
      } else {
        below.add(assignment);
      }
    }
    return above.isEmpty()
        ? node
        : DraftPlan.of(
                Aggregate.of(keys, aggregate.calls()),
                List.of(node.input().with(new Project(below))))
            .extended(above);
  }
}
