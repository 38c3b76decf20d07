package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.optimizer.estimate.ColumnEstimate;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import io.stowage.optimizer.transform.rules.JoinKeyTracer.KeyedNode;
import io.stowage.optimizer.transform.rules.JoinKeyTracer.RequiredMatch;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Drops the rows that cannot find a match in a join before they are aggregated or moved, by a semi
 * join with the other input's keys. The keys come from a second scan of the table that they stem
 * from. They are few and narrow, so they can often be broadcast where that whole input cannot.
 *
 * <pre>
 * Join [id = part]                    Join [id = part]
 *   parts where brand = 23              parts where brand = 23
 *   Aggregate [part] avg(n)      =>     Aggregate [part] avg(n)
 *     lines                               SemiJoin [part = id']
 *                                           lines
 *                                           parts where brand = 23
 * </pre>
 *
 * <p>The original join stays, so the second scan may return too many keys, but never too few. It
 * leaves out any condition that could raise an error.
 */
final class ReduceBySemiJoin implements TransformationRule {
  /**
   * It is tried only if it seems to drop this many times the bytes that broadcasting the keys
   * moves.
   */
  private static final double LEAST_RETURN = 2;

  /** It must also seem to drop at least this share of the rows. */
  private static final double LEAST_SHARE_DROPPED = 0.5;

  private static final int MOST_ALTERNATIVES = 2;

  /** A node to filter, the scan that gives the keys, and the estimated net saving in bytes. */
  private record Reduction(KeyedNode site, KeyedNode source, double savedBytes) {}

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    return JoinKeyTracer.requiredMatches(plan).stream()
        .map(match -> reductions(match, context))
        .filter(reductions -> !reductions.isEmpty())
        .sorted(
            Comparator.comparingDouble(
                reductions -> -reductions.stream().mapToDouble(Reduction::savedBytes).sum()))
        .limit(MOST_ALTERNATIVES)
        .map(reductions -> reduced(plan, reductions, context))
        .toList();
  }

  private static List<Reduction> reductions(RequiredMatch match, TransformationContext context) {
    Optional<KeyedNode> fewestKeys =
        JoinKeyTracer.valueSources(match.partner())
            .min(Comparator.comparingDouble(source -> context.estimate(source.node()).rows()));
    return fewestKeys.stream()
        .flatMap(
            source ->
                JoinKeyTracer.filterSites(match.input()).stream()
                    .flatMap(site -> reduction(match.input(), site, source, context).stream()))
        .toList();
  }

  private static Optional<Reduction> reduction(
      KeyedNode input, KeyedNode site, KeyedNode source, TransformationContext context) {
    OutputEstimate rows = context.estimate(site.node());
    OutputEstimate keys = context.estimate(source.node());
    ColumnEstimate sought = keys.column(source.key());
    // JoinKeyRangePushdown drops the rows outside the other table's range of keys at no cost.
    double inRange = rows.column(site.key()).shareWithinRangeOf(sought);
    double shareDropped =
        1
            - Math.min(keys.rows(), sought.distinct())
                / Math.max(1, inRange * rows.column(site.key()).distinct());
    double droppedBytes = shareDropped * inRange * rows.bytes();
    double broadcastBytes = keys.rows() * sought.bytes() * context.workers();
    boolean promising =
        shareDropped >= LEAST_SHARE_DROPPED
            && droppedBytes >= LEAST_RETURN * broadcastBytes
            && !staysInPlace(input, context);
    return context.isWorthTrying(promising)
        ? Optional.of(new Reduction(site, source, droppedBytes - broadcastBytes))
        : Optional.empty();
  }

  /** Rows that reach the join without an exchange are dropped by its run-time filter anyway. */
  private static boolean staysInPlace(KeyedNode input, TransformationContext context) {
    return context.isReplicated(input.node())
        || (context.isStoredBy(input.node(), List.of(input.key()))
            && input.node().nodes().allMatch(context::joinsInPlace));
  }

  private static LogicalPlan reduced(
      LogicalPlan plan, List<Reduction> reductions, TransformationContext context) {
    IdentityHashMap<LogicalPlan, UnaryOperator<LogicalPlan>> edits = new IdentityHashMap<>();
    for (Reduction reduction : reductions) {
      KeyedNode keys = secondScan(reduction.source(), context);
      Join.Key key = new Join.Key(reduction.site().key(), keys.key(), false);
      Join semiJoin = new Join(JoinKind.SEMI, List.of(key), Literal.TRUE, List.of());
      edits.put(
          reduction.site().node(), node -> LogicalPlanEditor.join(semiJoin, node, keys.node()));
    }
    return LogicalPlanEditor.edit(plan, edits);
  }

  /** A scan of the same table into new columns, which reads only what it needs to find the keys. */
  private static KeyedNode secondScan(KeyedNode source, TransformationContext context) {
    Scan scan = (Scan) source.node().operator();
    Expr filter =
        Expr.and(
            scan.filter().conjuncts().stream()
                .filter(expr -> RuntimeErrorRisk.of(expr) == RuntimeErrorRisk.NONE)
                .toList());
    List<Column> read =
        Stream.concat(Stream.of(source.key()), filter.columns()).distinct().toList();
    List<Column> copies = read.stream().map(c -> context.newColumn(c.name(), c.type())).toList();
    Scan copy =
        new Scan(
            scan.table(),
            copies,
            read.stream().map(column -> scan.fields().get(scan.columns().indexOf(column))).toList(),
            filter.substitute(column -> copies.get(read.indexOf(column))));
    return new KeyedNode(LogicalPlan.of(copy), copies.getFirst());
  }
}
