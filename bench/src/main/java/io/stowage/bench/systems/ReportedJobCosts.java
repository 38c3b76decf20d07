package io.stowage.bench.systems;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The costs of one or more jobs. One that the system does not report is absent, and not zero. */
public record ReportedJobCosts(Map<JobCostMetric, Double> amounts) {
  public static final ReportedJobCosts NONE = new ReportedJobCosts(Map.of());

  public ReportedJobCosts {
    amounts = Maps.immutableEnumMap(amounts);
  }

  public Optional<Double> of(JobCostMetric cost) {
    return Optional.ofNullable(amounts.get(cost));
  }

  /** As {@link #of}, but zero if the cost is not reported. */
  public long amount(JobCostMetric cost) {
    return of(cost).orElse(0.0).longValue();
  }

  /** Exchanges, replicas of outputs and repeated work together. */
  public long networkBytes() {
    return amount(JobCostMetric.WIRE_BYTES)
        + amount(JobCostMetric.REPLICA_BYTES)
        + amount(JobCostMetric.RETRY_BYTES);
  }

  public static ReportedJobCosts sum(List<ReportedJobCosts> costs) {
    return costs.stream().reduce(NONE, ReportedJobCosts::plus);
  }

  public ReportedJobCosts plus(ReportedJobCosts other) {
    Map<JobCostMetric, Double> sums = new HashMap<>(amounts);
    other.amounts.forEach((cost, amount) -> sums.merge(cost, amount, Double::sum));
    return new ReportedJobCosts(sums);
  }

  /** Counts are written as whole numbers. */
  @JsonValue
  public Map<String, Number> byColumn() {
    Map<String, Number> columns = new LinkedHashMap<>();
    amounts.forEach(
        (cost, amount) ->
            columns.put(
                cost.column(),
                cost == JobCostMetric.PLANNING_MS ? (Number) amount : (Number) amount.longValue()));
    return columns;
  }
}
