package io.stowage.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.UnionAll;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the optimizer takes for granted about a normalized plan. */
final class NormalFormAssertions {
  private NormalFormAssertions() {}

  static void check(LogicalQuery query) {
    List<Column> defined = new ArrayList<>();
    query
        .nodes()
        .forEach(
            node -> {
              List<Column> passed =
                  node.inputs().stream().flatMap(input -> input.columns().stream()).toList();
              node.columns().stream()
                  .filter(column -> !passed.contains(column))
                  .forEach(defined::add);
              checkNode(node, passed);
            });
    assertThat(defined.stream().map(Column::id)).doesNotHaveDuplicates();
    for (int id : query.shared().keySet()) {
      assertThat(
              query
                  .nodes()
                  .filter(
                      node ->
                          node.operator() instanceof MaterializedScan scan
                              && scan.outputId() == id))
          .hasSizeGreaterThan(1);
    }
  }

  private static void checkNode(LogicalPlan node, List<Column> passed) {
    List<Column> read =
        OperatorExpressions.of(node.operator()).stream().flatMap(Expr::columns).toList();
    assertThat(passed).containsAll(read);
    switch (node.operator()) {
      case Join join -> {
        assertThat(passed)
            .isSubsetOf(Stream.concat(read.stream(), join.output().stream()).toList());
        assertThat(join.keys())
            .doesNotHaveDuplicates()
            .allMatch(key -> key.left().type().keyType().equals(key.right().type().keyType()));
      }
      case Aggregate _, ResultSink _ -> assertThat(read).containsAll(passed);
      case Project _ -> assertThat(node.input().operator()).isNotInstanceOf(UnionAll.class);
      case UnionAll _ ->
          assertThat(node.inputs()).noneMatch(input -> input.operator() instanceof UnionAll);
      default -> {}
    }
  }
}
