package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.Grouping;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.typing.Aggregates;
import io.stowage.sql.typing.Logic;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Plans the test of whether a subquery has a matching row for each outer row: as a semi or anti
 * join in a filter, and as a left join where the answer is needed as a value.
 */
final class Existence {
  private final ColumnIds ids;
  private final OuterRows outer;

  Existence(OuterRows outer) {
    this.ids = outer.ids();
    this.outer = outer;
  }

  ColumnIds ids() {
    return ids;
  }

  /** Keeps the outer rows that have a candidate, or with {@code wanted} false, that have none. */
  void keep(Candidates candidates, boolean wanted) {
    Set<Column> inner = Set.copyOf(candidates.plan().columns());
    boolean hasKey =
        candidates.conditions().stream()
            .flatMap(condition -> Comparison.of(condition, inner::contains).stream())
            .anyMatch(c -> c.isEquality() && c.outer().columns().findAny().isPresent());
    join(hasKey ? candidates : summary(candidates).orElse(candidates), wanted);
  }

  /**
   * Drops the outer rows that have a candidate. The candidates are aggregated first if possible,
   * since many may share a key.
   */
  void dropBySummary(Candidates candidates) {
    join(summary(candidates).orElse(candidates), false);
  }

  /** Whether there is a candidate, as a value that is never NULL. */
  Expr test(Candidates candidates) {
    Candidates single = summary(candidates).orElseGet(() -> matchedValues(candidates));
    PlanBuilder right = new PlanBuilder(ids, single.plan());
    Column marker = right.column(Literal.TRUE, "matched");
    outer.join(JoinKind.LEFT, new Candidates(right.build(), single.conditions()));
    return Logic.isNotNull(marker);
  }

  private void join(Candidates candidates, boolean wanted) {
    outer.join(wanted ? JoinKind.SEMI : JoinKind.ANTI, candidates);
  }

  /**
   * Aggregates the candidates to one row for each key, if that is enough to answer the question.
   * Besides equalities there may be one inequality, which holds for some value exactly if it holds
   * for the least or the greatest.
   */
  private Optional<Candidates> summary(Candidates candidates) {
    Set<Column> inner = Set.copyOf(candidates.plan().columns());
    PlanBuilder plan = new PlanBuilder(ids, candidates.plan());
    List<Expr> conditions = new ArrayList<>();
    List<Comparison> equalities = new ArrayList<>();
    List<Comparison> inequalities = new ArrayList<>();
    for (Expr condition : candidates.conditions()) {
      Comparison comparison = Comparison.of(condition, inner::contains).orElse(null);
      if (condition.columns().noneMatch(inner::contains)) {
        conditions.add(condition);
      } else if (Candidates.canFail(comparison == null ? condition : comparison.inner())) {
        return Optional.empty();
      } else if (condition.columns().allMatch(inner::contains) && !Candidates.canFail(condition)) {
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
    Grouping grouping = new Grouping(plan, equalities.stream().map(Comparison::inner).toList());
    for (int i = 0; i < equalities.size(); i++) {
      conditions.add(equalities.get(i).with(grouping.keys().get(i)));
    }
    inequalities.forEach(
        inequality -> conditions.add(byExtremes(inequality, grouping.accumulator())));
    if (equalities.isEmpty() && inequalities.isEmpty()) {
      return Optional.of(new Candidates(plan.add(new Limit(List.of(), 0, 1)).build(), conditions));
    }
    return Optional.of(new Candidates(grouping.finish().build(), conditions));
  }

  private static Expr byExtremes(Comparison comparison, Aggregates.Accumulator values) {
    Supplier<Expr> least = () -> comparison.with(values.min(comparison.inner()));
    Supplier<Expr> greatest = () -> comparison.with(values.max(comparison.inner()));
    return switch (comparison.function()) {
      case LESS, LESS_OR_EQUAL -> least.get();
      case GREATER, GREATER_OR_EQUAL -> greatest.get();
      default -> Logic.or(List.of(least.get(), greatest.get()));
    };
  }

  /** The distinct outer values that have a candidate. */
  private Candidates matchedValues(Candidates candidates) {
    OuterRows.Domain domain =
        outer.domain(outer.among(candidates.conditions().stream().flatMap(Expr::columns)));
    PlanBuilder matched =
        new PlanBuilder(ids, domain.plan())
            .join(
                JoinKind.SEMI, candidates.plan(), domain.inTermsOfCopies(candidates.conditions()));
    return new Candidates(matched.build(), domain.lookup());
  }
}
