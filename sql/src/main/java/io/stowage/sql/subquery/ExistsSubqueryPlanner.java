package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Plans the test of whether a subquery has a matching row for each outer row: as a semi or anti
 * join in a filter, and as a left join where the answer is needed as a value.
 */
final class ExistsSubqueryPlanner {
  private final ColumnIdAllocator ids;
  private final OuterQueryRows outer;

  ExistsSubqueryPlanner(OuterQueryRows outer) {
    this.ids = outer.ids();
    this.outer = outer;
  }

  ColumnIdAllocator ids() {
    return ids;
  }

  /** Keeps the outer rows that have a candidate, or with {@code wanted} false, that have none. */
  void keep(SubqueryCandidateRows candidates, boolean wanted) {
    Set<Column> inner = Set.copyOf(candidates.plan().columns());
    boolean hasKey =
        candidates.conditions().stream()
            .flatMap(condition -> CorrelatedComparison.of(condition, inner::contains).stream())
            .anyMatch(c -> c.isEquality() && c.outer().columns().findAny().isPresent());
    join(hasKey ? candidates : summary(candidates).orElse(candidates), wanted);
  }

  /**
   * Drops the outer rows that have a candidate. The candidates are aggregated first if possible,
   * since many may share a key.
   */
  void dropBySummary(SubqueryCandidateRows candidates) {
    join(summary(candidates).orElse(candidates), false);
  }

  /** Whether there is a candidate, as a value that is never NULL. */
  Expr test(SubqueryCandidateRows candidates) {
    SubqueryCandidateRows single = summary(candidates).orElseGet(() -> matchedValues(candidates));
    LogicalPlanBuilder right = new LogicalPlanBuilder(ids, single.plan());
    Column marker = right.column(Literal.TRUE, "matched");
    outer.join(JoinKind.LEFT, new SubqueryCandidateRows(right.build(), single.conditions()));
    return ConditionalFunctionResolver.isNotNull(marker);
  }

  private void join(SubqueryCandidateRows candidates, boolean wanted) {
    outer.join(wanted ? JoinKind.SEMI : JoinKind.ANTI, candidates);
  }

  /**
   * Aggregates the candidates to one row for each key, if that is enough to answer the question.
   * Besides equalities there may be one inequality, which holds for some value exactly if it holds
   * for the least or the greatest.
   */
  private Optional<SubqueryCandidateRows> summary(SubqueryCandidateRows candidates) {
    Set<Column> inner = Set.copyOf(candidates.plan().columns());
    LogicalPlanBuilder plan = new LogicalPlanBuilder(ids, candidates.plan());
    List<Expr> conditions = new ArrayList<>();
    List<CorrelatedComparison> equalities = new ArrayList<>();
    List<CorrelatedComparison> inequalities = new ArrayList<>();
    for (Expr condition : candidates.conditions()) {
      CorrelatedComparison comparison =
          CorrelatedComparison.of(condition, inner::contains).orElse(null);
      if (condition.columns().noneMatch(inner::contains)) {
        conditions.add(condition);
      } else if (SubqueryCandidateRows.canFail(
          comparison == null ? condition : comparison.inner())) {
        return Optional.empty();
      } else if (condition.columns().allMatch(inner::contains)
          && !SubqueryCandidateRows.canFail(condition)) {
        plan.filter(List.of(condition));
      } else if (comparison != null) {
        (comparison.isEquality() ? equalities : inequalities).add(comparison);
      } else {
        return Optional.empty();
      }
    }
    if (inequalities.size() > 1) {
      return Optional.empty();
    }
    GroupByPlanner grouping =
        new GroupByPlanner(plan, equalities.stream().map(CorrelatedComparison::inner).toList());
    for (int i = 0; i < equalities.size(); i++) {
      conditions.add(equalities.get(i).with(grouping.keys().get(i)));
    }
    inequalities.forEach(
        inequality -> conditions.add(byExtremes(inequality, grouping.accumulator())));
    if (equalities.isEmpty() && inequalities.isEmpty()) {
      return Optional.of(
          new SubqueryCandidateRows(plan.add(new Limit(List.of(), 0, 1)).build(), conditions));
    }
    return Optional.of(new SubqueryCandidateRows(grouping.finish().build(), conditions));
  }

  private static Expr byExtremes(
      CorrelatedComparison comparison, AggregateFunctionResolver.Accumulator values) {
    Supplier<Expr> least = () -> comparison.with(values.min(comparison.inner()));
    Supplier<Expr> greatest = () -> comparison.with(values.max(comparison.inner()));
    return switch (comparison.function()) {
      case LESS, LESS_OR_EQUAL -> least.get();
      case GREATER, GREATER_OR_EQUAL -> greatest.get();
      default -> ConditionalFunctionResolver.or(List.of(least.get(), greatest.get()));
    };
  }

  /** The distinct outer values that have a candidate. */
  private SubqueryCandidateRows matchedValues(SubqueryCandidateRows candidates) {
    OuterQueryRows.Domain domain =
        outer.domain(outer.among(candidates.conditions().stream().flatMap(Expr::columns)));
    LogicalPlanBuilder matched =
        new LogicalPlanBuilder(ids, domain.plan())
            .join(
                JoinKind.SEMI, candidates.plan(), domain.inTermsOfCopies(candidates.conditions()));
    return new SubqueryCandidateRows(matched.build(), domain.lookup());
  }
}
