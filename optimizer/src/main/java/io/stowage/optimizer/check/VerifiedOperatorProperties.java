package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What the checker has verified about an operator's output: its columns, facts, distribution and
 * order.
 *
 * @param blanked columns that a partial aggregate leaves NULL in some rows. The facts describe the
 *     rows before partial aggregation, so only the final aggregate may read these columns.
 */
record VerifiedOperatorProperties(
    List<Column> columns, Set<Column> blanked, VerifiedFacts facts, DeliveredProperties delivered) {
  VerifiedOperatorProperties(
      List<Column> columns, VerifiedFacts facts, Distribution distribution, List<SortKey> order) {
    this(columns, Set.of(), facts, new DeliveredProperties(distribution, order));
  }

  Distribution distribution() {
    return delivered.distribution();
  }

  List<SortKey> order() {
    return delivered.order();
  }

  boolean isSingle() {
    return distribution() instanceof Distribution.Single;
  }

  boolean isReplicated() {
    return distribution() instanceof Distribution.Replicated;
  }

  VerifiedOperatorProperties delivering(Distribution distribution, List<SortKey> order) {
    return new VerifiedOperatorProperties(
        columns, blanked, facts, new DeliveredProperties(distribution, order));
  }

  VerifiedOperatorProperties knowing(VerifiedFacts more) {
    return new VerifiedOperatorProperties(columns, blanked, more, delivered);
  }

  /**
   * Verifies a claim and replaces the derived properties by it. At run time an operator guarantees
   * only what it claims, so the operators above may rely on no more.
   */
  VerifiedOperatorProperties claiming(DeliveredProperties claim) {
    if (!isSpreadAs(claim.distribution()) || !isSortedBy(claim.order())) {
      throw new PlanRejection(
          "it claims %s, which does not follow from %s"
              .formatted(PlanPrinter.bare().delivered(claim), this));
    }
    return delivering(claim.distribution(), claim.order());
  }

  void require(boolean met, Supplier<String> need) {
    if (!met) {
      throw new PlanRejection("it needs %s, but its input is %s".formatted(need.get(), this));
    }
  }

  void requireSortedBy(List<SortKey> wanted) {
    require(isSortedBy(wanted), () -> "rows sorted by " + PlanPrinter.bare().order(wanted));
  }

  void requireOneCopy() {
    require(!isReplicated(), () -> "each row once");
  }

  void requireReadable(List<? extends Expr> exprs) {
    for (Expr expr : exprs) {
      if (expr instanceof FunctionCall call) {
        requireReadable(call.arguments());
      } else if (expr instanceof Column column
          && (!columns.contains(column) || blanked.contains(column))) {
        throw new PlanRejection(
            "it reads %s %s, which its input does not supply".formatted(column.type(), column));
      }
    }
  }

  void requireSortable(List<SortKey> order) {
    requireReadable(order.stream().map(SortKey::column).toList());
  }

  boolean isSpreadAs(Distribution claim) {
    return switch (claim) {
      case Distribution.Scattered _ -> !isReplicated();
      case Distribution.Single _ -> isSingle();
      case Distribution.Replicated _ -> isReplicated();
      case Distribution.Partitioned(
              Scheme scheme,
              List<ColumnOrLiteral> keys,
              boolean nullsTogether) ->
          distribution() instanceof Distribution.Partitioned truth
              && truth.scheme().equals(scheme)
              && truth.keys().size() == keys.size()
              && IntStream.range(0, keys.size())
                  .allMatch(i -> facts.areEqual(truth.keys().get(i), keys.get(i)))
              && (!nullsTogether || routesEveryRow(truth));
    };
  }

  /** Whether every row is in the partition of its keys, including rows with NULL keys. */
  boolean routesEveryRow(Distribution.Partitioned partitioned) {
    return partitioned.nullsTogether() || partitioned.keys().stream().allMatch(facts::isNotNull);
  }

  /** Whether rows that agree in these keys are in one task. */
  boolean keepsTogether(List<Column> keys) {
    if (isSingle() || isReplicated() || keys.isEmpty()) {
      return isSingle();
    }
    return (distribution() instanceof Distribution.Partitioned partitioned
            && routesEveryRow(partitioned)
            && facts.determine(keys, partitioned.keys()))
        || facts.isKey(keys);
  }

  boolean isSortedBy(List<SortKey> wanted) {
    return implies(order(), List.of(), wanted);
  }

  /** Whether rows that agree in these keys are adjacent within a task. */
  boolean isGroupedBy(List<Column> keys) {
    List<Column> leading = orderWithin(keys).stream().map(SortKey::column).toList();
    return facts.determine(leading, keys) || facts.isKey(keys);
  }

  /** The longest prefix of the sort order that these keys determine. */
  List<SortKey> orderWithin(List<Column> keys) {
    BitSet known = facts.closure(facts.variables().of(keys));
    return order().stream()
        .takeWhile(key -> known.get(facts.variables().of(key.column())))
        .toList();
  }

  /**
   * Whether rows that agree in {@code fixed} and are sorted by {@code order} are also sorted by
   * {@code wanted}.
   */
  boolean implies(List<SortKey> order, List<Column> fixed, List<SortKey> wanted) {
    if (wanted.size() <= order.size() && wanted.equals(order.subList(0, wanted.size()))) {
      return true;
    }
    FactVariableRegistry variables = facts.variables();
    BitSet known = facts.closure(variables.of(fixed));
    Iterator<SortKey> steps = order.iterator();
    for (SortKey key : wanted) {
      while (!known.get(variables.of(key.column()))) {
        if (!steps.hasNext()) {
          return false;
        }
        SortKey step = steps.next();
        if (!known.get(variables.of(step.column()))) {
          if (!sortAlike(step, key)) {
            return false;
          }
          known.set(variables.of(step.column()));
          known = facts.closure(known);
        }
      }
    }
    return true;
  }

  private boolean sortAlike(SortKey a, SortKey b) {
    return facts.areEqual(a.column(), b.column())
        && a.direction().descending() == b.direction().descending()
        && (a.direction().nullsFirst() == b.direction().nullsFirst()
            || facts.isNotNull(a.column()));
  }

  @Override
  public String toString() {
    return PlanPrinter.bare().delivered(delivered);
  }
}
