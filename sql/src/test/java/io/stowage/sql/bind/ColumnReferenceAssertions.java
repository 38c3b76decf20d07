package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that a plan defines each column once, and reads only the columns of its inputs. */
final class ColumnReferenceAssertions {
  private ColumnReferenceAssertions() {}

  static void check(LogicalQuery query) {
    List<Integer> defined = new ArrayList<>();
    query
        .nodes()
        .forEach(
            node -> {
              Set<Column> available =
                  node.inputs().stream()
                      .flatMap(input -> input.columns().stream())
                      .collect(Collectors.toSet());
              assertThat(
                      reads(node.operator())
                          .flatMap(Expr::columns)
                          .filter(c -> !available.contains(c)))
                  .as("unknown to %s", node.operator())
                  .isEmpty();
              node.columns().stream()
                  .filter(column -> !available.contains(column))
                  .forEach(column -> defined.add(column.id()));
            });
    assertThat(defined).doesNotHaveDuplicates();
  }

  private static Stream<? extends Expr> reads(LogicalOperator operator) {
    return switch (operator) {
      case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ ->
          Stream.empty();
      case Filter filter -> Stream.of(filter.condition());
      case Project project -> project.assignments().stream().map(Project.Assignment::value);
      case Unnest unnest -> Stream.concat(unnest.kept().stream(), unnest.sources().stream());
      case Expand expand ->
          Stream.concat(expand.kept().stream(), expand.variants().stream().flatMap(List::stream));
      case Join join -> Stream.concat(Stream.of(join.residual()), join.output().stream());
      case Aggregate aggregate -> aggregate.inputs().stream();
      case Window window ->
          Stream.concat(
              window.keys().stream(), window.calls().stream().flatMap(WindowCall::inputs));
      case Limit limit -> limit.order().stream().map(SortKey::column);
      case UnionAll union -> union.sources().stream().flatMap(List::stream);
      case ResultSink result ->
          Stream.concat(result.columns().stream(), result.order().stream().map(SortKey::column));
      case LogicalWrite write -> write.columns().stream();
    };
  }
}
