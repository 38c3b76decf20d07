package io.stowage.sql.lower;

import io.stowage.model.expr.Column;
import io.stowage.sql.calcite.Opaque;
import io.stowage.sql.typing.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/**
 * What the operators above tell the one being lowered.
 *
 * @param outer the fields of the enclosing queries' current rows
 * @param known BOOLEAN fields for which a filter above drops every row that has another value. A
 *     subquery that answers such a field can be a semi or anti join.
 */
record Context(Map<CorrelationId, List<Term>> outer, Map<Integer, Boolean> known) {
  static final Context TOP = new Context(Map.of(), Map.of());

  Context within(CorrelationId row, List<Term> fields) {
    Map<CorrelationId, List<Term>> rows = new HashMap<>(outer);
    rows.put(row, fields);
    return new Context(rows, known);
  }

  Context withNothingKnown() {
    return new Context(outer, Map.of());
  }

  /** For the input of a filter with this condition. */
  Context knowing(RexNode condition) {
    Map<Integer, Boolean> values = new HashMap<>();
    collect(condition, true, values);
    return new Context(outer, values);
  }

  Set<Column> outerColumns() {
    return outer.values().stream()
        .flatMap(List::stream)
        .flatMap(Term::columns)
        .collect(Collectors.toSet());
  }

  Expressions expressions(RelNode rel, List<Term> fields) {
    return new Expressions(rel.getCluster().getRexBuilder(), fields, outer, new HashMap<>());
  }

  private static void collect(RexNode condition, boolean value, Map<Integer, Boolean> values) {
    if (condition instanceof RexInputRef field) {
      values.put(field.getIndex(), value);
    } else if (condition instanceof RexCall call) {
      String name = call.getOperator().getName();
      if (name.startsWith(Opaque.IDENTITY) || name.equals(value ? "and" : "or")) {
        call.getOperands().forEach(operand -> collect(operand, value, values));
      } else if (name.equals("not")) {
        collect(call.getOperands().getFirst(), !value, values);
      }
    }
  }
}
