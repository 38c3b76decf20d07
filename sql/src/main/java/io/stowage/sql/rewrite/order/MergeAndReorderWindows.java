package io.stowage.sql.rewrite.order;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reorders a stack of window operators so that it needs few exchanges and sorts. Among windows that
 * do not read each other's results, those with the same keys and order are merged. The rest are
 * sorted lexicographically by their keys, taking the most common keys first. Fewer keys come first,
 * since an exchange on (a) also serves (a, b). A longer order comes first, since it also serves its
 * prefixes. Windows without keys come last, since they leave all rows in one task.
 */
public final class MergeAndReorderWindows {
  private MergeAndReorderWindows() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Window)) {
      return node.mapInputs(MergeAndReorderWindows::apply);
    }
    List<LogicalOperator> stack = new ArrayList<>();
    DraftPlan base = node;
    for (;
        base.operator() instanceof Window || base.operator() instanceof Project;
        base = base.input()) {
      stack.addFirst(base.operator());
    }
    DraftPlan rebuilt = apply(base);
    while (!stack.isEmpty()) {
      rebuilt = addLayer(stack, rebuilt);
    }
    return rebuilt;
  }

  /**
   * Moves from the stack onto the plan every Project whose inputs are available, and then every
   * such window.
   */
  private static DraftPlan addLayer(List<LogicalOperator> stack, DraftPlan base) {
    DraftPlan layer = base;
    List<Window> windows = new ArrayList<>();
    int before = stack.size();
    for (Iterator<LogicalOperator> waiting = stack.iterator(); waiting.hasNext(); ) {
      LogicalOperator operator = waiting.next();
      if (OperatorExpressions.of(operator).stream().allMatch(layer.visible()::covers)) {
        waiting.remove();
        if (operator instanceof Window window) {
          windows.add(window);
        } else {
          layer = DraftPlan.of(operator, List.of(layer));
        }
      }
    }
    if (stack.size() == before) {
      throw new IllegalStateException(stack.getFirst() + " reads a column that its input lacks");
    }
    Map<List<?>, Window> bySort = new LinkedHashMap<>();
    for (Window window : inEvaluationOrder(windows)) {
      bySort.merge(List.of(window.keys(), window.order()), window, MergeAndReorderWindows::merged);
    }
    for (Window window : bySort.values()) {
      layer = DraftPlan.of(window, List.of(layer));
    }
    return layer;
  }

  private static List<Window> inEvaluationOrder(List<Window> windows) {
    Map<Column, Integer> uses = new HashMap<>();
    windows.forEach(window -> window.keys().forEach(key -> uses.merge(key, 1, Integer::sum)));
    Comparator<Column> commonFirst =
        Comparator.comparingInt((Column key) -> -uses.getOrDefault(key, 0))
            .thenComparingInt(Column::id);
    Comparator<SortKey> anyFixedOrder =
        Comparator.comparing(SortKey::column, commonFirst)
            .thenComparing(key -> key.direction().suffix());
    return windows.stream()
        .map(
            window ->
                new Window(
                    window.keys().stream().sorted(commonFirst).toList(),
                    window.order(),
                    window.calls(),
                    window.rankLimit()))
        .sorted(
            Comparator.comparing((Window window) -> window.keys().isEmpty())
                .thenComparing(Window::keys, lexicographic(commonFirst))
                .thenComparing(Window::order, lexicographic(anyFixedOrder.reversed()).reversed()))
        .toList();
  }

  private static <T> Comparator<List<T>> lexicographic(Comparator<T> letters) {
    return (a, b) ->
        IntStream.range(0, Math.min(a.size(), b.size()))
            .map(i -> letters.compare(a.get(i), b.get(i)))
            .filter(order -> order != 0)
            .findFirst()
            .orElse(a.size() - b.size());
  }

  private static Window merged(Window first, Window second) {
    List<WindowCall> calls =
        Stream.concat(first.calls().stream(), second.calls().stream()).toList();
    return new Window(first.keys(), first.order(), calls, Optional.empty());
  }
}
