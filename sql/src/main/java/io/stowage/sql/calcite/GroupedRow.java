package io.stowage.sql.calcite;

import com.google.common.collect.ImmutableSet;
import io.stowage.model.error.SqlState;
import io.stowage.sql.text.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.validate.AggregatingSelectScope;

/**
 * The row of a grouped query, as the subqueries in its HAVING and select list read it. Calcite
 * numbers such columns as in FROM and not as in the groups, which silently reads the wrong one. So
 * it gets placeholders, which become references once it has finished with the query.
 */
final class GroupedRow {
  private final RelNode groups;
  private final AggregatingSelectScope scope;
  private final RexBuilder builder;
  private final CorrelationId id;
  private final Map<SqlOperator, RexNode> references = new HashMap<>();

  GroupedRow(RelNode groups, AggregatingSelectScope scope) {
    this.groups = groups;
    this.scope = scope;
    this.builder = groups.getCluster().getRexBuilder();
    this.id = groups.getCluster().createCorrel();
  }

  RexNode placeholder(SqlIdentifier column, Token token) {
    int key = scope.resolved.get().lookupGroupingExpr(column);
    if (key < 0) {
      throw token.error(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must be in GROUP BY for a subquery to read it"
              .formatted(column.names.getLast()));
    }
    Opaque placeholder = Opaque.value(id + "." + key, token, List::getFirst);
    references.put(
        placeholder, builder.makeFieldAccess(builder.makeCorrel(groups.getRowType(), id), key));
    return builder.makeCall(placeholder);
  }

  /** The filter and projection above the groups, with references in place of the placeholders. */
  RelNode resolve(RelNode rel) {
    if (references.isEmpty() || rel.equals(groups)) {
      return rel;
    }
    RelNode input = resolve(rel.getInput(0));
    return rel instanceof LogicalFilter filter
        ? LogicalFilter.create(
            input, filter.getCondition().accept(new Resolver()), ImmutableSet.of(id))
        : LogicalProject.create(
            input,
            List.of(),
            new Resolver().apply(((LogicalProject) rel).getProjects()),
            rel.getRowType(),
            Set.of(id));
  }

  private final class Resolver extends RexShuttle {
    @Override
    public RexNode visitCall(RexCall call) {
      RexNode reference = references.get(call.getOperator());
      return reference != null ? reference : super.visitCall(call);
    }

    @Override
    public RexNode visitSubQuery(RexSubQuery subquery) {
      return ((RexSubQuery) super.visitSubQuery(subquery)).clone(within(subquery.rel));
    }

    private RelNode within(RelNode rel) {
      return rel.copy(rel.getTraitSet(), rel.getInputs().stream().map(this::within).toList())
          .accept(this);
    }
  }
}
