package io.stowage.optimizer;

import io.stowage.model.plan.MaterializedScan;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.CostedPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses one distribution and order for each shared subplan. Trying every combination of its
 * readers' preferences would take exponential time, so the readers vote.
 */
final class SharedSubplanLayoutVote {
  private final Map<Integer, List<RequiredProperties>> votesByOutput = new HashMap<>();

  /**
   * Counts one vote for the properties that each scan of a shared subplan in this plan was asked
   * for.
   */
  void addVotesOf(CostedPlan plan, Memo memo) {
    plan.nodes()
        .forEach(
            node -> {
              if (node.step().operator() instanceof MaterializedScan scan
                  && memo.materialized(scan)
                      instanceof MaterializedSubplan.Undecided materialized) {
                votesByOutput
                    .computeIfAbsent(scan.outputId(), _ -> new ArrayList<>())
                    .add(materialized.askedBy(scan, node.step().claim()));
              }
            });
  }

  /** The distribution that most readers want, and the longest order that any does. */
  RequiredProperties winner(int materialized) {
    List<RequiredProperties> wishes = votesByOutput.getOrDefault(materialized, List.of());
    List<RequiredDistribution> distributions =
        wishes.stream()
            .map(RequiredProperties::distribution)
            .filter(wanted -> !(wanted instanceof RequiredDistribution.Any))
            .toList();
    return new RequiredProperties(
        distributions.stream()
            .max(Comparator.comparingInt(wanted -> Collections.frequency(distributions, wanted)))
            .orElse(RequiredDistribution.ANY),
        wishes.stream()
            .map(RequiredProperties::order)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of()));
  }

  /** What the readers would pay to get the properties that they asked for by themselves. */
  double costToReaders(int materialized, OutputEstimate rows, CostModel costs) {
    double cost = 0;
    for (RequiredProperties wish : votesByOutput.getOrDefault(materialized, List.of())) {
      RequiredDistribution wanted = wish.distribution();
      cost += wanted instanceof RequiredDistribution.Any ? 0 : costs.exchange(rows, wanted);
      cost +=
          wish.order().isEmpty()
              ? 0
              : OperatorCosts.sort(rows, rows.rows() * costs.largestShare(rows, wanted));
    }
    return cost;
  }
}
