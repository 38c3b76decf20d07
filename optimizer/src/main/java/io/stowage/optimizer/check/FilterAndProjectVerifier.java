package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Unnest;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks filters, projections and expansions, which process one row at a time and leave it in its
 * task.
 */
final class FilterAndProjectVerifier {
  private FilterAndProjectVerifier() {}

  static VerifiedOperatorProperties filter(Filter filter, VerifiedOperatorProperties input) {
    PlanRejection.require(
        filter.condition().type().equals(DataType.BOOLEAN), "its condition is no BOOLEAN");
    input.requireReadable(List.of(filter.condition()));
    VerifiedFacts facts = input.facts().copy();
    ExpressionFactRules.addTrue(filter.condition(), facts);
    return input.knowing(facts);
  }

  static VerifiedOperatorProperties project(Project project, VerifiedOperatorProperties input) {
    VerifiedFacts facts = input.facts().copy();
    List<Column> columns = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Column column = assignment.column();
      input.requireReadable(List.of(assignment.value()));
      PlanRejection.require(
          assignment.value().type().equals(column.type()), "it assigns a value of another type");
      columns.add(column);
      if (!assignment.isKept()) {
        facts.define(List.of(column));
        ExpressionFactRules.addComputed(column, assignment.value(), facts);
      }
    }
    return new VerifiedOperatorProperties(columns, input.blanked(), facts, input.delivered());
  }

  /** Each row is paired with each variant, as by a cross join. */
  static VerifiedOperatorProperties expand(Expand expand, VerifiedOperatorProperties input) {
    input.requireReadable(expand.kept());
    VerifiedFacts variant = new VerifiedFacts(input.facts().variables());
    VerifiedFacts facts = VerifiedFacts.combining(input.facts(), variant);
    facts.define(expand.varied());
    for (int i = 0; i < expand.varied().size(); i++) {
      int position = i;
      Column column = expand.varied().get(i);
      List<ColumnOrLiteral> values =
          expand.variants().stream().map(row -> row.get(position)).toList();
      input.requireReadable(values);
      PlanRejection.require(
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
    return new VerifiedOperatorProperties(
        expand.columns(List.of()), input.blanked(), facts, input.delivered());
  }

  /** Each row is paired with the positions of its elements, and the pairs keep the rows' order. */
  static VerifiedOperatorProperties unnest(Unnest unnest, VerifiedOperatorProperties input) {
    input.requireReadable(unnest.kept());
    input.requireReadable(unnest.sources());
    PlanRejection.require(
        unnest.sources().stream()
            .allMatch(
                source ->
                    source.type() instanceof ArrayType || source.type().equals(DataType.BIGINT)),
        "it unnests what is neither an array nor a count");
    PlanRejection.require(
        unnest.sources().size() == unnest.elements().size(),
        "an array has no column for its elements");
    VerifiedFacts position = new VerifiedFacts(input.facts().variables());
    VerifiedFacts facts = VerifiedFacts.combining(input.facts(), position);
    facts.define(unnest.defined());
    unnest
        .ordinal()
        .ifPresent(
            ordinal ->
                facts.addDependency(facts.variables().of(List.of(ordinal)), position.identity()));
    return new VerifiedOperatorProperties(
        unnest.columns(List.of()), input.blanked(), facts, input.delivered());
  }
}
