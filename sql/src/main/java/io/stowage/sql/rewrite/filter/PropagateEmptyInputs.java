package io.stowage.sql.rewrite.filter;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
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
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.List;
import java.util.stream.IntStream;

/** Removes the operators that an input without rows leaves with nothing to do. */
public final class PropagateEmptyInputs {
  private PropagateEmptyInputs() {}

  public static DraftPlan apply(DraftPlan node) {
    return switch (node.operator()) {
      case Scan _, MaterializedScan _, Values _, ResultSink _, LogicalWrite _ -> node;
      case RecursiveRows _ -> node;
      case GenerateSeries series -> emptiedIf(series.count() == 0, node);
      case Filter _, Project _, Expand _, Unnest _, Window _ ->
          emptiedIf(node.input().isEmpty(), node);
      case Limit limit -> emptiedIf(limit.count() == 0 || node.input().isEmpty(), node);
      case Aggregate aggregate ->
          emptiedIf(!aggregate.keys().isEmpty() && node.input().isEmpty(), node);
      case Join join -> join(join.kind(), node);
      case UnionAll union -> union(union, node);
    };
  }

  private static DraftPlan emptiedIf(boolean empty, DraftPlan node) {
    return empty ? node.emptied() : node;
  }

  private static DraftPlan join(JoinKind kind, DraftPlan node) {
    for (JoinSide side : JoinSide.values()) {
      DraftPlan other = node.input(side.other());
      if (node.input(side).isEmpty()) {
        if (!kind.keepsUnmatched(side.other()) || other.isEmpty()) {
          return node.emptied();
        }
        List<Column> padded = kind.pads(side) ? node.input(side).columns() : List.of();
        return other.extended(
            padded.stream().map(c -> new Assignment(c, Literal.nullOf(c.type()))).toList());
      }
    }
    return node;
  }

  private static DraftPlan union(UnionAll union, DraftPlan node) {
    List<Integer> live =
        IntStream.range(0, node.inputs().size())
            .filter(i -> !node.inputs().get(i).isEmpty())
            .boxed()
            .toList();
    List<DraftPlan> inputs = live.stream().map(node.inputs()::get).toList();
    List<List<Column>> sources = live.stream().map(union.sources()::get).toList();
    List<Column> columns = union.columns();
    return switch (live.size()) {
      case 0 -> node.emptied();
      case 1 ->
          inputs
              .getFirst()
              .extended(
                  IntStream.range(0, columns.size())
                      .mapToObj(i -> new Assignment(columns.get(i), sources.getFirst().get(i)))
                      .toList());
      default -> DraftPlan.of(new UnionAll(columns, sources), inputs);
    };
  }
}
