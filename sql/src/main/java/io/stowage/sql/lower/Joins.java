package io.stowage.sql.lower;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Side;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.calcite.Subqueries;
import io.stowage.sql.subquery.Candidates;
import io.stowage.sql.subquery.Existence;
import io.stowage.sql.subquery.Membership;
import io.stowage.sql.subquery.PullUp;
import io.stowage.sql.subquery.RowCount;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexNode;

/**
 * Lowers joins, and the joins that stand for subqueries. Of these a mark join has the left fields
 * and one more, the answer to an EXISTS, IN or ANY; a Correlate's right side reads the left row.
 */
final class Joins {
  private final Lowering lowering;
  private final Leaves leaves;
  private final ColumnIds ids;
  private final Rereading rereading = new Rereading();

  /** Thrown to the outermost Correlate when conditions cannot be lifted out of a subquery. */
  private static final class Entangled extends RuntimeException {
    Entangled() {
      super(null, null, false, false);
    }
  }

  /** What Calcite's Join and Correlate have in common. */
  private record Joining(
      BiRel rel, JoinRelType type, RexNode condition, Optional<CorrelationId> row) {}

  Joins(Lowering lowering, Leaves leaves, ColumnIds ids) {
    this.leaves = leaves;
    this.lowering = lowering;
    this.ids = ids;
  }

  Relation lower(org.apache.calcite.rel.core.Join join, Context context) {
    return lower(
        new Joining(join, join.getJoinType(), join.getCondition(), Optional.empty()), context);
  }

  Relation lower(Correlate correlate, Context context) {
    Joining joining =
        new Joining(
            correlate,
            correlate.getJoinType(),
            correlate.getCondition(),
            Optional.of(correlate.getCorrelationId()));
    try {
      return lower(joining, context);
    } catch (Entangled e) {
      if (!context.outer().isEmpty()) {
        throw e;
      }
      return lowering.lower(Subqueries.decorrelate(correlate), context);
    }
  }

  private Relation lower(Joining join, Context context) {
    boolean isSubquery = !join.type().projectsRight();
    Context forLeft =
        isSubquery || join.type() == JoinRelType.LEFT ? context : context.withNothingKnown();
    Relation left = lowering.lower(join.rel().getLeft(), forLeft);
    Context forRight =
        join.row().map(id -> context.within(id, left.fields())).orElse(context).withNothingKnown();
    PlanBuilder plan = new PlanBuilder(ids, left.plan());
    if (!isSubquery) {
      return pair(join, plan, left.fields(), forRight);
    }
    Existence existence = new Existence(plan, () -> again(join.rel().getLeft(), forLeft).plan());
    Membership membership =
        new Membership(existence, rereading.limited(() -> tested(join, left.fields(), forRight)));
    List<Term> fields = new ArrayList<>(left.fields());
    Boolean wanted = context.known().get(fields.size());
    if (join.type() != JoinRelType.LEFT_MARK) {
      membership.keep(join.type() == JoinRelType.SEMI);
    } else if (wanted != null) {
      membership.keep(wanted);
      fields.add(Term.of(wanted ? Literal.TRUE : Literal.FALSE));
    } else {
      fields.add(Term.of(plan.column(membership.value(), "found")));
    }
    return new Relation(plan.build(), fields);
  }

  /** Outer rows that have subqueries of their own may have been read twice for each of those. */
  private Relation again(RelNode outer, Context context) {
    return outer instanceof Correlate && context.equals(Context.TOP)
        ? leaves.shared(outer)
        : lowering.lower(outer, context);
  }

  private Membership.Tested tested(Joining join, List<Term> left, Context context) {
    Relation right = inColumns(subquery(join.rel().getRight(), context));
    List<Expr> conjuncts = conditions(join, concat(left, right.fields()), context);
    // The decorrelator adds the null-safe equalities; they select candidates and are never NULL.
    Predicate<Expr> selects =
        c ->
            join.type() != JoinRelType.LEFT_MARK
                || (c instanceof Call call && call.function() == ScalarFunction.NOT_DISTINCT);
    return new Membership.Tested(
        pullUp(join, right.plan(), context).and(conjuncts.stream().filter(selects).toList()),
        conjuncts.stream().filter(selects.negate()).toList());
  }

  /** NOT IN reads its subquery twice, so nested ones would double the plan at every level. */
  private Relation subquery(RelNode query, Context context) {
    return hasMarkJoin(query) && RelOptUtil.getVariablesUsed(query).isEmpty()
        ? leaves.shared(query)
        : lowering.lower(query, context);
  }

  private static boolean hasMarkJoin(RelNode rel) {
    return (rel instanceof LogicalJoin join && join.getJoinType() == JoinRelType.LEFT_MARK)
        || rel.getInputs().stream().anyMatch(Joins::hasMarkJoin);
  }

  private Relation pair(Joining join, PlanBuilder plan, List<Term> leftFields, Context context) {
    Relation right = lowering.lower(join.rel().getRight(), context);
    JoinKind kind = JoinKind.valueOf(join.type().name());
    if (join.condition().isAlwaysTrue()
        && !kind.pads(Side.LEFT)
        && RowCount.of(right.plan()) == RowCount.EXACTLY_ONE) {
      PlanBuilder joined =
          join.row().isEmpty()
              ? plan.join(JoinKind.INNER, right.plan(), List.of())
              : new PullUp(ids, context.outerColumns())
                  .joinOneRow(plan, right.plan())
                  .orElseThrow(Entangled::new);
      return new Relation(joined.build(), concat(leftFields, right.fields()));
    }
    right = kind.pads(Side.RIGHT) ? inColumns(right) : right;
    List<Term> fields =
        concat(kind.pads(Side.LEFT) ? plan.columns(leftFields) : leftFields, right.fields());
    Candidates candidates =
        pullUp(join, right.plan(), context).and(conditions(join, fields, context));
    return new Relation(
        plan.join(kind, candidates.plan(), candidates.conditions()).build(), fields);
  }

  private Candidates pullUp(Joining join, LogicalPlan right, Context context) {
    return new PullUp(ids, join.row().isEmpty() ? Set.of() : context.outerColumns())
        .from(right)
        .orElseThrow(Entangled::new);
  }

  private static List<Expr> conditions(Joining join, List<Term> fields, Context context) {
    return context.expressions(join.rel(), fields).conjuncts(join.condition());
  }

  private Relation inColumns(Relation relation) {
    PlanBuilder plan = new PlanBuilder(ids, relation.plan());
    List<Term> fields = plan.columns(relation.fields());
    return new Relation(plan.build(), fields);
  }

  private static List<Term> concat(List<Term> left, List<Term> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
