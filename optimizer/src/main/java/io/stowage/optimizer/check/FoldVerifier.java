package io.stowage.optimizer.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.UnionAll;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks that nothing above a {@link Fold} can tell its rows from the ones that they replace. It
 * follows what each aggregate would not notice down to the folds, also into finished stages.
 */
final class FoldVerifier {
  private final JobPlan plan;
  private final Set<List<Object>> visited = new HashSet<>();
  private final Map<Integer, Boolean> foldsByOutput = new HashMap<>();

  /**
   * What the operators above do with some rows.
   *
   * @param mayFold whether an aggregate gets them, through operators that treat each row alone
   * @param countsRows whether it matters to that aggregate how often a row comes
   * @param seen the columns whose values matter in each row
   * @param aggregated the functions that are applied to a column's values
   */
  private record Readers(
      boolean mayFold,
      boolean countsRows,
      Set<Column> seen,
      SetMultimap<Column, AggregateFunction> aggregated) {
    static final Readers EXACT = new Readers(false, true, Set.of(), ImmutableSetMultimap.of());

    Readers seeing(Stream<? extends Expr> values) {
      Set<Column> more = new HashSet<>(seen);
      values.flatMap(Expr::columns).forEach(more::add);
      return mayFold ? new Readers(true, countsRows, more, aggregated) : this;
    }

    /** Without what was read on the way of other columns, so that two ways can be alike. */
    Readers within(List<Column> columns) {
      return new Readers(
          mayFold,
          countsRows,
          Set.copyOf(Sets.filter(seen, columns::contains)),
          ImmutableSetMultimap.copyOf(Multimaps.filterKeys(aggregated, columns::contains)));
    }

    /** The same for the rows from which these columns are computed. */
    Readers below(List<Column> columns, List<? extends Expr> values) {
      Set<Column> more = new HashSet<>(seen);
      SetMultimap<Column, AggregateFunction> functions = HashMultimap.create(aggregated);
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        boolean isRead = seen.contains(column) || aggregated.containsKey(column);
        for (Column source : values.get(i).columns().toList()) {
          functions.putAll(source, aggregated.get(column));
          if (seen.contains(column) || (isRead && !source.equals(values.get(i)))) {
            more.add(source);
          }
        }
      }
      return mayFold ? new Readers(true, countsRows, more, functions) : this;
    }
  }

  private FoldVerifier(JobPlan plan) {
    this.plan = plan;
  }

  static void check(JobPlan plan) {
    if (plan.nodes().anyMatch(node -> node.operator() instanceof Fold)) {
      FoldVerifier verifier = new FoldVerifier(plan);
      verifier.check(plan.root(), Readers.EXACT);
      plan.nodes()
          .flatMap(node -> RecursiveRows.roundsOf(node.operator()).stream())
          .flatMap(RecursiveRows.Rounds::scans)
          .forEach(scan -> verifier.check(plan.materialized(scan.outputId()), Readers.EXACT));
    }
  }

  /** A folded row counts as the first of its group, which has the group's keys. */
  static VerifiedOperatorProperties derive(Fold fold, VerifiedOperatorProperties input) {
    PlanRejection.require(
        input.blanked().isEmpty() && fold.fits(input.columns()),
        "it does not fold its input's columns");
    return input.delivering(input.distribution(), input.orderWithin(fold.keys()));
  }

  private void check(PhysicalPlan node, Readers readers) {
    RowSizeAndCancellationGuard.checkCancelled();
    switch (node.operator()) {
      case MaterializedScan scan -> {
        PhysicalPlan source = plan.materialized().get(scan.outputId());
        if (source != null && hasFold(scan.outputId())) {
          Readers own =
              readers
                  .below(scan.columns(), Lists.transform(scan.positions(), source.columns()::get))
                  .within(source.columns());
          if (visited.add(List.of(scan.outputId(), own))) {
            check(source, own);
          }
        }
      }
      case PhysicalJoin joining -> {
        Join join = joining.join();
        Stream<Expr> compared =
            Stream.concat(
                join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())),
                Stream.of(join.residual()));
        List<Expr> read = compared.toList();
        check(node.input(), readers.seeing(read.stream()));
        Readers right =
            join.kind().isFilter()
                ? new Readers(true, false, Set.of(), ImmutableSetMultimap.of())
                : readers;
        check(node.inputs().getLast(), right.seeing(read.stream()));
      }
      case UnionAll union -> {
        for (int i = 0; i < node.inputs().size(); i++) {
          check(node.inputs().get(i), readers.below(union.columns(), union.sources().get(i)));
        }
      }
      case Expand expand ->
          check(
              node.input(),
              expand.variants().stream()
                  .reduce(
                      readers,
                      (all, variant) -> all.below(expand.varied(), variant),
                      (_, last) -> last));
      case Fold fold -> {
        requireUnnoticed(fold, readers);
        check(node.input(), readers);
      }
      case Project project ->
          check(
              node.input(),
              readers.below(
                  node.columns(),
                  Lists.transform(project.assignments(), Project.Assignment::value)));
      case Filter filter -> check(node.input(), readers.seeing(Stream.of(filter.condition())));
      case Exchange _, Sort _, PartialAggregate _ -> check(node.input(), readers);
      case HashAggregate hash -> check(node.input(), readersIn(hash.aggregate()));
      case StreamAggregate stream -> check(node.input(), readersIn(stream.aggregate()));
      case PhysicalOperator _ -> node.inputs().forEach(input -> check(input, Readers.EXACT));
    }
  }

  private boolean hasFold(int outputId) {
    Boolean known = foldsByOutput.get(outputId);
    if (known == null) {
      known =
          Optional.ofNullable(plan.materialized().get(outputId)).stream()
              .flatMap(PhysicalPlan::nodes)
              .anyMatch(
                  node ->
                      node.operator() instanceof Fold
                          || (node.operator() instanceof MaterializedScan scan
                              && hasFold(scan.outputId())));
      foldsByOutput.put(outputId, known);
    }
    return known;
  }

  private static Readers readersIn(Aggregate aggregate) {
    Set<Column> seen = new HashSet<>(aggregate.keys());
    SetMultimap<Column, AggregateFunction> aggregated = HashMultimap.create();
    for (AggregateCall call : aggregate.calls()) {
      call.filter().ifPresent(seen::add);
      call.argument().ifPresent(argument -> aggregated.put(argument, call.function()));
    }
    return new Readers(
        true,
        !aggregate.calls().stream().allMatch(call -> call.function().ignoresDuplicates()),
        seen,
        aggregated);
  }

  private static void requireUnnoticed(Fold fold, Readers readers) {
    boolean keepsCount =
        fold.repeats().isPresent()
            ? fold.extremes().isEmpty()
                && readers.aggregated().containsEntry(fold.repeats().get(), AggregateFunction.SUM)
            : !readers.countsRows();
    boolean keepsValues =
        fold.extremes().stream()
            .allMatch(
                call ->
                    call.function().ignoresDuplicates()
                        && !readers.seen().contains(call.output())
                        && Set.of(call.function())
                            .containsAll(readers.aggregated().get(call.output())));
    if (!readers.mayFold() || !keepsCount || !keepsValues) {
      throw new PlanRejection("an operator above can tell its rows from those that they replace")
          .at(fold);
    }
  }
}
