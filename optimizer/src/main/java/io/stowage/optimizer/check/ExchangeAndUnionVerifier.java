package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Checks exchanges and unions, which bring rows from several sources into one task. */
final class ExchangeAndUnionVerifier {
  private ExchangeAndUnionVerifier() {}

  static VerifiedOperatorProperties exchange(
      ExchangeKind movement, VerifiedOperatorProperties input, List<SortKey> mergedBy) {
    input.requireOneCopy();
    input.requireSortable(mergedBy);
    Distribution distribution =
        switch (movement) {
          case ExchangeKind.Repartition(Scheme scheme, List<ColumnOrLiteral> keys) -> {
            input.requireReadable(keys);
            PlanRejection.require(
                scheme.routing().accepts(keys.stream().map(ColumnOrLiteral::type).toList()),
                "its keys do not have the types of its scheme");
            yield new Distribution.Partitioned(scheme, keys, true);
          }
          case ExchangeKind.Gather _ -> Distribution.SINGLE;
          case ExchangeKind.Broadcast _ -> Distribution.REPLICATED;
          case ExchangeKind.Align _ -> input.distribution();
        };
    return input.delivering(distribution, input.order());
  }

  /**
   * Checks that every input, in its own columns and by its own facts, has the properties that the
   * union claims.
   */
  static VerifiedOperatorProperties union(
      UnionAll union, List<VerifiedOperatorProperties> inputs, DeliveredProperties claim) {
    Distribution distribution = claim.distribution();
    PlanRejection.require(
        !inputs.isEmpty() && inputs.size() == union.sources().size(),
        "it has not one input for each list of sources");
    PlanRejection.require(
        !(distribution instanceof Distribution.Replicated), "a union cannot be replicated");
    PlanRejection.require(
        !(distribution instanceof Distribution.Scattered) || claim.order().isEmpty(),
        "a scattered union has no order");
    PlanRejection.require(
        !(distribution instanceof Distribution.Partitioned(Scheme scheme, _, _) && scheme.isOpen()),
        "its inputs would each choose their own bounds");
    List<Column> columns = union.columns();
    Set<Column> notNull = new HashSet<>(columns);
    Set<Column> blanked = new HashSet<>();
    for (int i = 0; i < inputs.size(); i++) {
      VerifiedOperatorProperties input = inputs.get(i);
      List<Column> sources = union.sources().get(i);
      UnaryOperator<Column> source =
          column -> {
            PlanRejection.require(
                columns.contains(column), "its claim names a column that it lacks");
            return sources.get(columns.indexOf(column));
          };
      PlanRejection.require(
          input.columns().containsAll(sources) && typesOf(sources).equals(typesOf(columns)),
          "an input does not supply its columns");
      DeliveredProperties wanted = renamed(claim, source);
      input.require(
          input.isSpreadAs(wanted.distribution()) && input.isSortedBy(wanted.order()),
          () -> PlanPrinter.bare().delivered(wanted));
      notNull.removeIf(column -> !input.facts().isNotNull(source.apply(column)));
      if (!input.blanked().isEmpty()) {
        columns.stream()
            .filter(column -> input.blanked().contains(source.apply(column)))
            .forEach(blanked::add);
      }
    }
    VerifiedFacts facts = new VerifiedFacts(inputs.getFirst().facts().variables());
    facts.define(columns);
    notNull.forEach(facts::addNotNull);
    return new VerifiedOperatorProperties(columns, blanked, facts, claim);
  }

  static DeliveredProperties renamed(DeliveredProperties delivered, UnaryOperator<Column> naming) {
    Distribution distribution = delivered.distribution();
    if (distribution
        instanceof
        Distribution.Partitioned(
            Scheme scheme,
            List<ColumnOrLiteral> keys,
            boolean nullsTogether)) {
      List<ColumnOrLiteral> renamed =
          keys.stream().map(key -> (ColumnOrLiteral) key.substitute(naming)).toList();
      distribution = new Distribution.Partitioned(scheme, renamed, nullsTogether);
    }
    return new DeliveredProperties(
        distribution,
        delivered.order().stream()
            .map(key -> new SortKey(naming.apply(key.column()), key.direction()))
            .toList());
  }

  private static List<DataType> typesOf(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }
}
