package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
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
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Removes repeated columns from an operator's keys and sort keys. */
public final class DropDuplicateKeys {
  private DropDuplicateKeys() {}

  public static DraftPlan apply(DraftPlan node) {
    return switch (node.operator()) {
      case Join join ->
          DraftPlan.join(join.kind(), distinct(join.keys()), join.residual(), node.inputs());
      case Aggregate aggregate ->
          node.with(Aggregate.of(aggregate.keys().stream().distinct().toList(), aggregate.calls()));
      case Window window -> node.with(window(window));
      case Limit limit ->
          node.with(new Limit(after(List.of(), limit.order()), limit.offset(), limit.count()));
      case ResultSink result ->
          node.with(
              new ResultSink(result.fields(), result.columns(), after(List.of(), result.order())));
      case LogicalWrite write ->
          node.with(write.withInput(write.columns(), after(List.of(), write.orderBy())));
      case Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Filter _,
          Project _,
          Expand _,
          Unnest _,
          UnionAll _ ->
          node;
    };
  }

  private static List<Join.Key> distinct(List<Join.Key> keys) {
    return keys.stream()
        .filter(
            key -> !key.nullSafe() || !keys.contains(new Join.Key(key.left(), key.right(), false)))
        .distinct()
        .toList();
  }

  private static Window window(Window window) {
    // A RANGE frame may measure distances along the only sort key.
    List<SortKey> order =
        window.order().size() == 1 ? window.order() : after(window.keys(), window.order());
    return new Window(
        window.keys().stream().distinct().toList(), order, window.calls(), window.rankLimit());
  }

  private static List<SortKey> after(List<Column> constant, List<SortKey> order) {
    Set<Column> seen = new HashSet<>(constant);
    return order.stream().filter(key -> seen.add(key.column())).toList();
  }
}
