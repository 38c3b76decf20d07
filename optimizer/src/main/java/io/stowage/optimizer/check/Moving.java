package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.notation.Notation;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Delivered;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Checks exchanges and unions, which bring rows from several sources into one task. */
final class Moving {
  private Moving() {}

  static Rows exchange(Movement movement, Rows input, List<SortKey> mergedBy) {
    input.requireOneCopy();
    input.requireSortable(mergedBy);
    Distribution distribution =
        switch (movement) {
          case Movement.Repartition(Scheme scheme, List<Operand> keys) -> {
            input.requireReadable(keys);
            Rejection.require(
                scheme
                    .routing()
                    .keyTypes()
                    .equals(keys.stream().map(key -> key.type().keyType()).toList()),
                "its keys do not have the types of its scheme");
            yield new Distribution.Partitioned(scheme, keys, true);
          }
          case Movement.Gather _ -> Distribution.SINGLE;
          case Movement.Broadcast _ -> Distribution.REPLICATED;
          case Movement.Align _ -> input.distribution();
        };
    return input.delivering(distribution, input.order());
  }

  /**
   * Checks that every input, in its own columns and by its own facts, has the properties that the
   * union claims.
   */
  static Rows union(UnionAll union, List<Rows> inputs, Delivered claim) {
    Distribution distribution = claim.distribution();
    Rejection.require(
        !inputs.isEmpty() && inputs.size() == union.sources().size(),
        "it has not one input for each list of sources");
    Rejection.require(
        !(distribution instanceof Distribution.Replicated), "a union cannot be replicated");
    Rejection.require(
        !(distribution instanceof Distribution.Scattered) || claim.order().isEmpty(),
        "a scattered union has no order");
    Rejection.require(
        !(distribution instanceof Distribution.Partitioned(Scheme scheme, _, _) && scheme.isOpen()),
        "its inputs would each choose their own bounds");
    List<Column> columns = union.columns();
    Set<Column> notNull = new HashSet<>(columns);
    Set<Column> blanked = new HashSet<>();
    for (int i = 0; i < inputs.size(); i++) {
      Rows input = inputs.get(i);
      List<Column> sources = union.sources().get(i);
      UnaryOperator<Column> source =
          column -> {
            Rejection.require(columns.contains(column), "its claim names a column that it lacks");
            return sources.get(columns.indexOf(column));
          };
      Rejection.require(
          input.columns().containsAll(sources) && typesOf(sources).equals(typesOf(columns)),
          "an input does not supply its columns");
      Delivered wanted = renamed(claim, source);
      input.require(
          input.isSpreadAs(wanted.distribution()) && input.isSortedBy(wanted.order()),
          () -> Notation.bare().delivered(wanted));
      notNull.removeIf(column -> !input.facts().isNotNull(source.apply(column)));
      if (!input.blanked().isEmpty()) {
        columns.stream()
            .filter(column -> input.blanked().contains(source.apply(column)))
            .forEach(blanked::add);
      }
    }
    Facts facts = new Facts(inputs.getFirst().facts().variables());
    facts.define(columns);
    notNull.forEach(facts::addNotNull);
    return new Rows(columns, blanked, facts, claim);
  }

  static Delivered renamed(Delivered delivered, UnaryOperator<Column> naming) {
    Distribution distribution = delivered.distribution();
    if (distribution
        instanceof
        Distribution.Partitioned(Scheme scheme, List<Operand> keys, boolean nullsTogether)) {
      List<Operand> renamed = keys.stream().map(key -> (Operand) key.substitute(naming)).toList();
      distribution = new Distribution.Partitioned(scheme, renamed, nullsTogether);
    }
    return new Delivered(
        distribution,
        delivered.order().stream()
            .map(key -> new SortKey(naming.apply(key.column()), key.direction()))
            .toList());
  }

  private static List<DataType> typesOf(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }
}
