package io.stowage.optimizer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Splits a join, an aggregate or a window in two when some key values have too many rows for one
 * task.
 *
 * <p>For example, if customer 7 has a third of the orders, {@code orders JOIN customers} becomes
 * the UNION ALL of two joins: one of both inputs filtered to customer 7, and one of all other rows.
 * The search then broadcasts the single customer row to the first join, so those orders do not move
 * at all.
 *
 * @param outputId the finished output that the join or aggregate reads through an exchange
 * @param keys some of that operator's keys, as columns of the finished output
 * @param hashes the hot values, as the {@link KeyHash} of those columns
 */
public record HotKeySplit(int outputId, List<Column> keys, List<Long> hashes) {
  public HotKeySplit {
    keys = List.copyOf(keys);
    hashes = List.copyOf(hashes);
  }

  /**
   * A result that is split into the rows of the hot keys and all other rows.
   *
   * @param partedBy lists of its columns, each of which determines the half that a row is in
   */
  private record Halves(LogicalPlan rest, LogicalPlan hot, List<List<Column>> partedBy) {
    Halves under(LogicalOperator operator) {
      return new Halves(LogicalPlan.of(operator, rest), LogicalPlan.of(operator, hot), partedBy);
    }

    LogicalPlan united() {
      List<Column> columns = rest.columns();
      return LogicalPlan.of(new UnionAll(columns, List.of(columns, columns)), rest, hot);
    }
  }

  /** Whether a plan is one of the halves that an earlier split made. */
  public static boolean isHalf(PhysicalPlan plan) {
    return plan.operator() instanceof Filter filter && mentionsKeyHash(filter.condition());
  }

  /**
   * Whether a plan unites a second layout with the rows that it lacks. Such an input can be split.
   */
  public static boolean unitesPartsOfLayout(PhysicalPlan plan) {
    return plan.operator() instanceof UnionAll
        && PhysicalToLogical.unitesPartsOfLayout(PhysicalToLogical.of(plan));
  }

  private static boolean mentionsKeyHash(Expr expr) {
    return expr instanceof FunctionCall call
        && (call.function() == ScalarFunction.KEY_HASH
            || call.arguments().stream().anyMatch(HotKeySplit::mentionsKeyHash));
  }

  /**
   * Splits the operator in two, one for the hot keys and one for the rest, and likewise the
   * aggregates above it that group by the same keys. The hot rows have few join partners and form
   * few groups, so the ordinary search leaves them where they are. Together the two operators have
   * exactly the inputs of the original, so the byte bound is unchanged.
   */
  DraftJobPlan split(DraftJobPlan draft) {
    SequencedMap<Integer, LogicalPlan> plans = new LinkedHashMap<>();
    int partners = Collections.max(draft.materialized().keySet()) + 1;
    UnaryOperator<LogicalPlan> share =
        plan -> {
          plans.put(partners, plan);
          return LogicalPlan.of(MaterializedScan.whole(partners, plan.columns()));
        };
    draft
        .materialized()
        .forEach(
            (id, plan) ->
                plans.put(id, draft.finished().containsKey(id) ? plan : split(plan, share)));
    LogicalPlan root = split(draft.root(), share);
    return new DraftJobPlan(plans, root, draft.finished(), draft.preferredLayouts());
  }

  private LogicalPlan split(LogicalPlan plan, UnaryOperator<LogicalPlan> share) {
    return Optional.of(plan)
        .filter(
            _ ->
                plan.operator() instanceof Join
                    || plan.operator() instanceof Aggregate
                    || plan.operator() instanceof Window)
        .flatMap(_ -> halves(plan, share))
        .map(Halves::united)
        .orElseGet(
            () ->
                new LogicalPlan(
                    plan.operator(),
                    plan.inputs().stream().map(input -> split(input, share)).toList()));
  }

  private Optional<Halves> halves(LogicalPlan plan, UnaryOperator<LogicalPlan> share) {
    if (readsHotRows(plan)) {
      return Optional.of(parted(plan, keys));
    }
    if (plan.operator() instanceof Join join) {
      return Stream.of(JoinSide.values())
          .filter(side -> readsHotRows(side.of(plan.inputs())))
          .findFirst()
          .map(side -> joined(join, side, plan.inputs(), share));
    }
    if (plan.operator() instanceof Window window) {
      return readsHotRows(plan.input()) && window.keys().containsAll(keys)
          ? Optional.of(parted(plan.input(), keys).under(window))
          : Optional.empty();
    }
    if (plan.operator() instanceof Aggregate aggregate) {
      return halves(plan.input(), share)
          .filter(input -> input.partedBy().stream().anyMatch(aggregate.keys()::containsAll))
          .map(input -> input.under(aggregate));
    }
    return plan.operator() instanceof Project || plan.operator() instanceof Filter
        ? halves(plan.input(), share).map(input -> input.under(plan.operator()))
        : Optional.empty();
  }

  private Halves joined(
      Join join, JoinSide side, List<LogicalPlan> inputs, UnaryOperator<LogicalPlan> share) {
    List<Column> partnerKeys =
        keys.stream()
            .map(key -> join.keysOn(side.other()).get(join.keysOn(side).indexOf(key)))
            .toList();
    LogicalPlan partners = side.other().of(inputs);
    Halves own = parted(side.of(inputs), keys);
    Halves other =
        parted(
            partners.operator() instanceof MaterializedScan ? partners : share.apply(partners),
            partnerKeys);
    return new Halves(
        new LogicalPlan(join, side.pair(own.rest(), other.rest())),
        new LogicalPlan(join, side.pair(own.hot(), other.hot())),
        Stream.of(JoinSide.values())
            .filter(unpadded -> !join.kind().pads(unpadded))
            .map(unpadded -> unpadded == side ? keys : partnerKeys)
            .toList());
  }

  private boolean readsHotRows(LogicalPlan input) {
    return PhysicalToLogical.unitesPartsOfLayout(input)
        ? input.inputs().stream().anyMatch(this::readsHotRows)
        : input.operator() instanceof MaterializedScan scan && scan.outputId() == outputId;
  }

  private Halves parted(LogicalPlan rows, List<Column> by) {
    Expr hash = new FunctionCall(ScalarFunction.KEY_HASH, List.copyOf(by), DataType.BIGINT);
    Expr isHot =
        new FunctionCall(
            ScalarFunction.IN,
            Stream.concat(Stream.of(hash), hashes.stream().map(Literal::bigint)).toList(),
            DataType.BOOLEAN);
    return new Halves(
        filtered(FunctionCall.predicate(ScalarFunction.NOT, isHot), rows),
        filtered(isHot, rows),
        List.of(by));
  }

  /** The parts of a second layout are filtered one by one, so that each can still move alone. */
  private static LogicalPlan filtered(Expr condition, LogicalPlan rows) {
    return PhysicalToLogical.unitesPartsOfLayout(rows)
        ? new LogicalPlan(
            rows.operator(),
            rows.inputs().stream()
                .map(part -> LogicalPlan.of(new Filter(condition), part))
                .toList())
        : LogicalPlan.of(new Filter(condition), rows);
  }
}
