package io.stowage.optimizer.fact;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Columns of one key type that are not distinct from each other in any row, and perhaps from a
 * constant.
 *
 * @param members by ascending id
 */
record ColumnEquivalenceClass(List<Column> members, ColumnSet set, Optional<Literal> constant) {

  static ColumnEquivalenceClass of(ColumnOrLiteral operand) {
    return switch (operand) {
      case Column column ->
          new ColumnEquivalenceClass(List.of(column), ColumnSet.of(column), Optional.empty());
      case Literal(Value value, DataType type) ->
          new ColumnEquivalenceClass(
              List.of(), ColumnSet.EMPTY, Optional.of(new Literal(value, type.keyType())));
    };
  }

  boolean contains(ColumnOrLiteral operand) {
    return switch (operand) {
      case Column column -> set.contains(column);
      case Literal(Value value, DataType type) ->
          constant.isPresent()
              && constant.get().value().equals(value)
              && constant.get().type().equals(type.keyType());
    };
  }

  List<? extends ColumnOrLiteral> operands() {
    return constant.isEmpty()
        ? members
        : Stream.<ColumnOrLiteral>concat(members.stream(), constant.stream()).toList();
  }

  ColumnEquivalenceClass with(ColumnEquivalenceClass other) {
    List<Column> all =
        Stream.concat(members.stream(), other.members.stream())
            .distinct()
            .sorted(Comparator.comparingInt(Column::id))
            .toList();
    return new ColumnEquivalenceClass(all, set.with(other.set), constant.or(other::constant));
  }

  ColumnEquivalenceClass withoutConstant() {
    return new ColumnEquivalenceClass(members, set, Optional.empty());
  }
}
