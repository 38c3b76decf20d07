package io.stowage.optimizer;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.TableVersionAssumption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A plan that the checker has accepted.
 *
 * @param query what it was made from
 * @param assumptions the table versions that it relies on
 * @param transformations the names of the transformation rules that changed its logical plan
 * @param alternativesTried how many alternatives the search costed
 * @param budgetExhausted whether the search stopped before it had seen every join order
 * @param plain the plan without transformations, if this one must keep to its byte bound
 */
public record CheckedPlan(
    LogicalQuery query,
    JobPlan plan,
    List<TableVersionAssumption> assumptions,
    List<String> transformations,
    double cost,
    long alternativesTried,
    boolean budgetExhausted,
    Optional<CheckedPlan> plain) {
  /**
   * This plan, with another that may take its place while the job runs. Both rely on their tables.
   */
  CheckedPlan boundedBy(CheckedPlan other) {
    Map<String, TableVersionAssumption> both = new LinkedHashMap<>();
    Stream.concat(assumptions.stream(), other.assumptions.stream())
        .forEach(one -> both.merge(one.table(), one, TableVersionAssumption::and));
    return new CheckedPlan(
        query,
        plan,
        List.copyOf(both.values()),
        transformations,
        cost,
        alternativesTried,
        budgetExhausted,
        Optional.of(other));
  }

  /** An estimate of what its exchanges move. */
  double shuffledBytes(int workers) {
    return plan.nodes()
        .mapToDouble(
            node ->
                switch (node.operator()) {
                  case Exchange(ExchangeKind.Broadcast _) ->
                      (double) node.input().estimate().bytes() * workers;
                  case Exchange _ -> (double) node.input().estimate().bytes();
                  case PhysicalOperator _ -> 0;
                })
        .sum();
  }

  /** An estimate of what it would move if it repartitioned the whole input of every operator. */
  double naiveBytes() {
    return plan.nodes()
        .filter(node -> NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator()))
        .flatMap(NaiveShuffleMeteringPoints::movedInputs)
        .mapToDouble(input -> (double) input.estimate().bytes())
        .sum();
  }
}
