package io.stowage.sql.calcite;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.RelOptCostImpl;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalConditionalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql2rel.TopDownGeneralDecorrelator;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.tools.RelBuilderFactory;
import org.apache.calcite.util.ImmutableBitSet;

/** Calcite's two steps from subqueries to joins. */
public final class Subqueries {
  private static final RelBuilderFactory BUILDERS =
      RelBuilder.proto(Contexts.of(Converter.LITERAL_MINDED.apply(RelBuilder.Config.DEFAULT)));

  private static final HepProgram REMOVAL =
      HepProgram.builder()
          .addRuleCollection(
              List.of(
                  new FilterFirst(),
                  literalMinded(CoreRules.FILTER_SUB_QUERY_TO_MARK_CORRELATE),
                  literalMinded(CoreRules.PROJECT_SUB_QUERY_TO_MARK_CORRELATE),
                  literalMinded(CoreRules.JOIN_SUB_QUERY_TO_CORRELATE)))
          .build();

  private Subqueries() {}

  /**
   * Moves each subquery out of its expression, into a join or, if it is correlated, a Correlate.
   */
  static RelNode toJoins(RelNode rel) {
    if (!hasSubquery(rel)) {
      return rel;
    }
    HepPlanner planner = new HepPlanner(REMOVAL, null, true, null, RelOptCostImpl.FACTORY);
    planner.setRoot(rel);
    return planner.findBestExp();
  }

  /**
   * Any correlation as joins, by computing the right side once for each distinct outer value. That
   * reads the left side several times, so it is shared, and this is the last resort.
   */
  public static RelNode decorrelate(Correlate correlate) {
    return TopDownGeneralDecorrelator.decorrelateQuery(
        guard(correlate, sealed(correlate.getLeft(), 2), guard(correlate.getRight())),
        builder(correlate));
  }

  /** A plan that the decorrelator cannot see into, and that is lowered by itself. */
  private static Leaf sealed(RelNode rel, int readers) {
    Origin.With origin = new Origin.With(rel);
    for (int i = 0; i < readers; i++) {
      origin.addReader();
    }
    return new Leaf(rel.getCluster(), rel.getRowType(), origin);
  }

  /** Whether this is the check of a scalar subquery, which always lies under a left join. */
  public static boolean isScalar(Aggregate aggregate) {
    return aggregate.getGroupCount() == 0
        && aggregate.getAggCallList().stream()
            .anyMatch(call -> call.getAggregation().getKind() == SqlKind.SINGLE_VALUE);
  }

  private static boolean hasOneRow(RelNode rel) {
    return rel instanceof LogicalProject
        ? hasOneRow(rel.getInput(0))
        : rel instanceof Aggregate aggregate
            && aggregate.getGroupCount() == 0
            && aggregate.getGroupSets().size() == 1;
  }

  /** The same plan, in a form that avoids the decorrelator's known faults. */
  private static RelNode guard(RelNode rel) {
    List<RelNode> inputs = rel.getInputs().stream().map(Subqueries::guard).toList();
    return switch (rel) {
      case Aggregate aggregate when isScalar(aggregate) && hasOneRow(aggregate.getInput()) ->
          inputs.getFirst();
      case Aggregate aggregate -> guard(aggregate, inputs.getFirst());
      case Correlate correlate -> {
        // It loses its way in a nested subquery that has nothing to do with the outer row.
        RelNode guarded = guard(correlate, inputs.getFirst(), inputs.getLast());
        yield RelOptUtil.getVariablesUsed(guarded).isEmpty() ? sealed(correlate, 1) : guarded;
      }
      default -> rel.copy(rel.getTraitSet(), inputs);
    };
  }

  /**
   * Outer columns go unnoticed in a Correlate's condition, as in {@code outer.x IN (...)}, so they
   * are projected on its left side.
   */
  private static RelNode guard(Correlate correlate, RelNode left, RelNode right) {
    RelBuilder builder = builder(correlate).push(left);
    int width = left.getRowType().getFieldCount();
    List<RexNode> outer = new ArrayList<>();
    correlate
        .getCondition()
        .accept(
            replacing(
                access -> {
                  outer.add(access);
                  return access;
                }));
    RexNode condition =
        RexUtil.shift(correlate.getCondition(), width, outer.size())
            .accept(
                replacing(
                    access -> new RexInputRef(width + outer.indexOf(access), access.getType())));
    ImmutableBitSet required = RelOptUtil.correlationColumns(correlate.getCorrelationId(), right);
    RelNode wider = builder.projectPlus(outer).build();
    builder.push(
        correlate.getJoinType() == JoinRelType.LEFT_MARK
            ? LogicalConditionalCorrelate.create(
                wider,
                right,
                List.of(),
                correlate.getCorrelationId(),
                required,
                correlate.getJoinType(),
                condition)
            : correlate.copy(
                correlate.getTraitSet(),
                wider,
                right,
                correlate.getCorrelationId(),
                required,
                correlate.getJoinType()));
    return builder
        .projectExcept(builder.fields(ImmutableBitSet.range(width, width + outer.size())))
        .build();
  }

  private static RexShuttle replacing(Function<RexFieldAccess, RexNode> outerColumn) {
    return new RexShuttle() {
      @Override
      public RexNode visitFieldAccess(RexFieldAccess access) {
        return outerColumn.apply(access);
      }
    };
  }

  /**
   * The row of an aggregate over no rows is restored only if there is a COUNT, or a projection that
   * would show the loss; but {@code HAVING sum(x) IS NULL} and LATERAL show it too. And the keys
   * are taken to stay in their positions, which only a projection ensures.
   */
  private static RelNode guard(Aggregate aggregate, RelNode below) {
    RelBuilder builder = builder(aggregate).push(below);
    RelNode input = builder.project(builder.fields(), List.of(), true).build();
    List<AggregateCall> calls = new ArrayList<>(aggregate.getAggCallList());
    if (aggregate.hasEmptyGroup() && !isScalar(aggregate)) {
      calls.add(
          AggregateCall.create(
              SqlStdOperatorTable.COUNT,
              false,
              false,
              false,
              List.of(),
              List.of(),
              -1,
              null,
              RelCollations.EMPTY,
              true,
              input,
              null,
              null));
    }
    builder.push(
        aggregate.copy(
            aggregate.getTraitSet(),
            input,
            aggregate.getGroupSet(),
            aggregate.getGroupSets(),
            calls));
    return builder
        .project(builder.fields(ImmutableBitSet.range(aggregate.getRowType().getFieldCount())))
        .build();
  }

  private static RelOptRule literalMinded(RelRule<?> rule) {
    return rule.config.withRelBuilderFactory(BUILDERS).toRule();
  }

  private static RelBuilder builder(RelNode rel) {
    return BUILDERS.create(rel.getCluster(), null);
  }

  private static boolean hasSubquery(RelNode rel) {
    return switch (rel) {
          case LogicalProject project -> RexUtil.SubQueryFinder.containsSubQuery(project);
          case LogicalFilter filter -> RexUtil.SubQueryFinder.containsSubQuery(filter);
          case LogicalJoin join -> RexUtil.SubQueryFinder.containsSubQuery(join);
          default -> false;
        }
        || rel.getInputs().stream().anyMatch(Subqueries::hasSubquery);
  }
}
