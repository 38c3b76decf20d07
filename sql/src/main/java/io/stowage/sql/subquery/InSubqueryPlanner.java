package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Expand;
import io.stowage.model.type.DataType;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Plans EXISTS, IN and ANY with SQL's rules for NULL. The result is true if the comparisons hold
 * for some row of the subquery. Otherwise it is NULL if they are NULL for some row, and otherwise
 * false. For example, {@code 3 IN (1, NULL)} is NULL. Both questions are answered by joins that
 * have keys or only a few rows, so NOT IN never becomes a nested loop over both inputs.
 *
 * @param subquery returns a copy with new columns each time, since each question reads the subquery
 *     again
 */
record InSubqueryPlanner(ExistsSubqueryPlanner existence, Supplier<Tested> subquery) {
  /** A row of n values can have NULLs in 2^n - 1 ways, and each costs a copy of the subquery. */
  private static final int MAX_EXPANDED_VALUES = 4;

  /** A subquery, and the comparisons of IN or ANY with its row; none for EXISTS. */
  record Tested(SubqueryCandidateRows candidates, List<Expr> tests) {
    SubqueryCandidateRows matches() {
      return candidates.and(tests);
    }
  }

  /** Keeps the outer rows for which the answer is {@code wanted}, and so not NULL. */
  void keep(boolean wanted) {
    Tested tested = subquery.get();
    existence.keep(tested.matches(), wanted);
    if (!wanted && !tested.tests().isEmpty()) {
      unknownCandidates().forEach(existence::dropBySummary);
    }
  }

  Expr value() {
    Tested tested = subquery.get();
    Expr matched = existence.test(tested.matches());
    if (tested.tests().isEmpty()) {
      return matched;
    }
    Expr anyUnknown =
        ConditionalFunctionResolver.or(unknownCandidates().stream().map(existence::test).toList());
    return FunctionCall.of(
        ScalarFunction.CASE,
        DataType.BOOLEAN,
        matched,
        Literal.TRUE,
        anyUnknown,
        Literal.nullOf(DataType.BOOLEAN),
        Literal.FALSE);
  }

  /** The candidates for which the tests are NULL, in one or two parts. */
  private List<SubqueryCandidateRows> unknownCandidates() {
    Tested tested = subquery.get();
    List<CorrelatedComparison> comparisons = comparisons(tested);
    int size = tested.tests().size();
    Expr unknown = ConditionalFunctionResolver.isNull(Expr.and(tested.tests()));
    if (comparisons.size() != size || size > MAX_EXPANDED_VALUES) {
      return List.of(tested.candidates().and(List.of(unknown)));
    }
    if (size == 1) {
      // "Either is NULL", as an inequality so that one row can summarize the subquery.
      CorrelatedComparison only = comparisons.getFirst();
      Expr eitherIsNull =
          FunctionCall.predicate(
              ScalarFunction.GREATER_OR_EQUAL,
              ConditionalFunctionResolver.isNull(only.inner()),
              ConditionalFunctionResolver.isNotNull(only.outer()));
      return List.of(tested.candidates().and(List.of(eitherIsNull)));
    }
    Expr innerHasNull =
        ConditionalFunctionResolver.or(
            comparisons.stream().map(c -> ConditionalFunctionResolver.isNull(c.inner())).toList());
    return List.of(
        tested.candidates().and(List.of(innerHasNull, unknown)), blankedLikeOuter(subquery.get()));
  }

  /**
   * Finds the candidates whose comparison is NULL because of NULLs in the outer row. The outer row
   * (1, NULL) compares as NULL with any candidate (1, x). So each candidate is copied with every
   * combination of its values replaced by NULL, and the copies are joined with null-safe keys.
   */
  private SubqueryCandidateRows blankedLikeOuter(Tested tested) {
    List<CorrelatedComparison> comparisons = comparisons(tested);
    LogicalPlanBuilder plan = new LogicalPlanBuilder(existence.ids(), tested.candidates().plan());
    List<Column> values = comparisons.stream().map(c -> plan.column(c.inner())).toList();
    List<Column> blanked = values.stream().map(existence.ids()::like).toList();
    List<List<ColumnOrLiteral>> variants = new ArrayList<>();
    for (int blanks = 1; blanks < 1 << values.size(); blanks++) {
      List<ColumnOrLiteral> variant = new ArrayList<>();
      for (Column value : values) {
        variant.add((blanks >> variant.size() & 1) == 0 ? value : Literal.nullOf(value.type()));
      }
      variants.add(variant);
    }
    plan.add(new Expand(plan.build().columns(), blanked, variants));
    List<Expr> same =
        IntStream.range(0, values.size())
            .<Expr>mapToObj(
                i ->
                    FunctionCall.predicate(
                        ScalarFunction.NOT_DISTINCT, comparisons.get(i).outer(), blanked.get(i)))
            .toList();
    return new SubqueryCandidateRows(plan.build(), tested.candidates().conditions()).and(same);
  }

  private static List<CorrelatedComparison> comparisons(Tested tested) {
    Set<Column> inner = Set.copyOf(tested.candidates().plan().columns());
    return tested.tests().stream()
        .flatMap(test -> CorrelatedComparison.of(test, inner::contains).stream())
        .toList();
  }
}
