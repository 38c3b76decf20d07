package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a number to each variable that facts refer to: columns, literals, and synthetic values
 * such as a row's identity.
 */
final class FactVariableRegistry {
  private final Map<ColumnOrLiteral, Integer> numbers = new HashMap<>();
  private final List<@Nullable ColumnOrLiteral> operands = new ArrayList<>();
  private final BitSet literals = new BitSet();

  int of(ColumnOrLiteral operand) {
    return numbers.computeIfAbsent(
        operand instanceof Literal literal ? canonical(literal) : operand, this::add);
  }

  BitSet of(List<? extends ColumnOrLiteral> list) {
    BitSet set = new BitSet();
    list.forEach(operand -> set.set(of(operand)));
    return set;
  }

  int synthetic() {
    return add(null);
  }

  /** A column that no plan can name, such as a field that a scan does not read. */
  Column unnamed(String name, DataType type) {
    Column column = new Column(-1 - operands.size(), name, type);
    numbers.put(column, add(column));
    return column;
  }

  Optional<ColumnOrLiteral> operand(int variable) {
    return Optional.ofNullable(operands.get(variable));
  }

  BitSet literals() {
    return (BitSet) literals.clone();
  }

  private int add(@Nullable ColumnOrLiteral operand) {
    literals.set(operands.size(), operand instanceof Literal);
    operands.add(operand);
    return operands.size() - 1;
  }

  /** Literals that route and sort alike are one variable. */
  private static Literal canonical(Literal literal) {
    return new Literal(Value.canonical(literal.value()), literal.type().keyType());
  }
}
