package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.ResultSink;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Where two columns always hold the same value, makes every operator above read the first. This
 * happens when one column is assigned to another, and when an operator computes the same expression
 * or aggregate twice.
 */
public final class RemoveColumnAliases {
  private final Map<Column, Column> aliases = new HashMap<>();
  private final ColumnRenaming renaming = new ColumnRenaming(aliases);

  private RemoveColumnAliases() {}

  public static DraftPlan apply(DraftPlan root) {
    RemoveColumnAliases rule = new RemoveColumnAliases();
    DraftPlan input = root.input().bottomUp(rule::rewrite);
    boolean isShared = root.operator() instanceof ResultSink result && result.fields().isEmpty();
    List<Assignment> copies = isShared ? rule.keepApart(root.columns()) : List.of();
    return DraftPlan.of(rule.renaming.operator(root.operator()), List.of(input.extended(copies)));
  }

  private DraftPlan rewrite(DraftPlan node) {
    DraftPlan renamed = aliases.isEmpty() ? node : node.with(renaming.operator(node.operator()));
    if (renamed.operator() instanceof Project project) {
      List<Assignment> computed = new ArrayList<>();
      for (Assignment assignment : project.assignments()) {
        if (assignment.value() instanceof Column source
            && source.type().equals(assignment.column().type())) {
          aliases.put(assignment.column(), source);
        } else {
          computed.add(assignment);
        }
      }
      return renamed.input().extended(firstOfEach(computed, Assignment::column, Assignment::value));
    }
    if (renamed.operator() instanceof Aggregate aggregate) {
      List<AggregateCall> calls =
          firstOfEach(
              aggregate.calls(),
              AggregateCall::output,
              call ->
                  List.of(call.function(), call.argument(), call.filter(), call.output().type()));
      return renamed.with(Aggregate.of(aggregate.keys(), calls));
    }
    return renamed;
  }

  private <T> List<T> firstOfEach(
      List<T> items, Function<T, Column> output, Function<T, Object> meaning) {
    Map<Object, T> firsts = new LinkedHashMap<>();
    for (T item : items) {
      T first = firsts.putIfAbsent(meaning.apply(item), item);
      if (first != null) {
        aliases.put(output.apply(item), output.apply(first));
      }
    }
    return List.copyOf(firsts.values());
  }

  /** Readers of a shared subplan take its outputs by position, so two must not become one. */
  private List<Assignment> keepApart(List<Column> outputs) {
    Set<Column> taken = new HashSet<>(outputs);
    List<Assignment> copies = new ArrayList<>();
    for (Column output : new LinkedHashSet<>(outputs)) {
      Column source = aliases.get(output);
      if (source != null && !taken.add(source)) {
        aliases.remove(output);
        copies.add(new Assignment(output, source));
      }
    }
    return copies;
  }
}
