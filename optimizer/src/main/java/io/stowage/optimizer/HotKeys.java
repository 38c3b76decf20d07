package io.stowage.optimizer;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keys that hold too many of a join input's rows for one task.
 *
 * @param held the finished output that the join reads as that input
 * @param hashes the keys, as the {@link KeyHash} of all the join's key columns
 */
public record HotKeys(int held, List<Long> hashes) {
  public HotKeys {
    hashes = List.copyOf(hashes);
  }

  /** Whether a plan is one of the halves that an earlier split made. */
  public static boolean isHalf(PhysicalPlan plan) {
    return plan.operator() instanceof Filter filter && mentionsKeyHash(filter.condition());
  }

  private static boolean mentionsKeyHash(Expr expr) {
    return expr instanceof Call call
        && (call.function() == ScalarFunction.KEY_HASH
            || call.arguments().stream().anyMatch(HotKeys::mentionsKeyHash));
  }

  /**
   * Splits the join in two: one for the hot keys and one for the rest. No new mechanism is needed
   * then. The hot rows' partners are few, so the search broadcasts them and the hot rows stay where
   * they are; and together the two joins have exactly the inputs that the one had.
   */
  Draft split(Draft draft) {
    SequencedMap<Integer, LogicalPlan> plans = new LinkedHashMap<>();
    int partners = Collections.max(draft.held().keySet()) + 1;
    Consumer<LogicalPlan> share = plan -> plans.put(partners, plan);
    draft
        .held()
        .forEach(
            (id, plan) ->
                plans.put(
                    id, draft.finished().containsKey(id) ? plan : split(plan, partners, share)));
    LogicalPlan root = split(draft.root(), partners, share);
    return new Draft(plans, root, draft.finished(), draft.wishes());
  }

  private LogicalPlan split(LogicalPlan plan, int partners, Consumer<LogicalPlan> share) {
    if (!(plan.operator() instanceof Join join)
        || plan.inputs().stream().noneMatch(this::readsHotRows)) {
      return new LogicalPlan(
          plan.operator(),
          plan.inputs().stream().map(input -> split(input, partners, share)).toList());
    }
    List<LogicalPlan> inputs = new ArrayList<>();
    for (LogicalPlan input : plan.inputs()) {
      if (input.operator() instanceof HeldScan) {
        inputs.add(input);
      } else {
        share.accept(input);
        inputs.add(LogicalPlan.of(HeldScan.whole(partners, input.columns())));
      }
    }
    return LogicalPlan.of(
        new UnionAll(join.output(), List.of(join.output(), join.output())),
        half(join, inputs, isHot -> Call.predicate(ScalarFunction.NOT, isHot)),
        half(join, inputs, isHot -> isHot));
  }

  private boolean readsHotRows(LogicalPlan input) {
    return input.operator() instanceof HeldScan scan && scan.held() == held;
  }

  private LogicalPlan half(Join join, List<LogicalPlan> inputs, UnaryOperator<Expr> condition) {
    return new LogicalPlan(
        join,
        Stream.of(Side.values())
            .map(
                side ->
                    LogicalPlan.of(
                        new Filter(condition.apply(isHot(join.keysOn(side)))), side.of(inputs)))
            .toList());
  }

  private Expr isHot(List<Column> keys) {
    Expr hash = new Call(ScalarFunction.KEY_HASH, List.copyOf(keys), DataType.BIGINT);
    return new Call(
        ScalarFunction.IN,
        Stream.concat(Stream.of(hash), hashes.stream().map(Literal::bigint)).toList(),
        DataType.BOOLEAN);
  }
}
