package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.property.Delivered;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks filters, projections and expansions, which process one row at a time and leave it in its
 * task.
 */
final class RowWise {
  private RowWise() {}

  static Rows filter(Filter filter, Rows input) {
    Rejection.require(
        filter.condition().type().equals(DataType.BOOLEAN), "its condition is no BOOLEAN");
    input.requireReadable(List.of(filter.condition()));
    Facts facts = input.facts().copy();
    ExprFacts.addTrue(filter.condition(), facts);
    return input.knowing(facts);
  }

  static Rows project(Project project, Rows input) {
    Facts facts = input.facts().copy();
    List<Column> columns = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Column column = assignment.column();
      input.requireReadable(List.of(assignment.value()));
      Rejection.require(
          assignment.value().type().equals(column.type()), "it assigns a value of another type");
      columns.add(column);
      if (!assignment.isKept()) {
        facts.define(List.of(column));
        ExprFacts.addComputed(column, assignment.value(), facts);
      }
    }
    return new Rows(columns, input.blanked(), facts, input.delivered());
  }

  /** Each row is paired with each variant, as by a cross join. */
  static Rows expand(Expand expand, Rows input) {
    input.requireReadable(expand.kept());
    Facts variant = new Facts(input.facts().variables());
    Facts facts = Facts.combining(input.facts(), variant);
    facts.define(expand.varied());
    for (int i = 0; i < expand.varied().size(); i++) {
      int position = i;
      Column column = expand.varied().get(i);
      List<Operand> values = expand.variants().stream().map(row -> row.get(position)).toList();
      input.requireReadable(values);
      Rejection.require(
          values.stream().allMatch(value -> value.type().equals(column.type())),
          "a variant has a value of another type");
      if (values.stream().allMatch(input.facts()::isNotNull)) {
        facts.addNotNull(column);
      }
      int distinct = facts.variables().of(values).cardinality();
      if (distinct == 1) {
        facts.addEquality(column, values.getFirst());
      }
      if (distinct == values.size() && values.stream().allMatch(Literal.class::isInstance)) {
        facts.addDependency(facts.variables().of(List.of(column)), variant.identity());
      }
    }
    return new Rows(
        expand.columns(List.of()),
        input.blanked(),
        facts,
        Delivered.unordered(input.distribution()));
  }
}
